# The lookup of a notice started at the registration

Status: fixed

Found by a review of the design. A payment that was proved twice left a notice, for which its payee searched the account's whole lifetime. A stranger's operation with the same 40-bit prefix could end that search. A shop with over 256 open notices reported lost payments.

**Cause.** A receipt ended only the notice with its commitment, a notice had no position, any match counted as the spend, and a shop stores no requests in its wallet.

**Fix.** A receipt ends all notices with its nullifier. A notice keeps the position of the previous read. Only an output of the account ends it before its anchor expires. A shop keeps 4,096.

**Rejected.** A request's name cannot be recognized without its index. Comparing the whole nullifier takes another private read.

**Cost.** The notice of a cancelled payment is looked up until its anchor expires. The notices' records and the snapshot have new formats.

**Tests.** `ends_the_notices_of_all_attempts_with_the_receipt`, `starts_a_lookup_at_the_position_of_its_notice_after_a_restore_too`, `follows_a_notice_beyond_an_operation_with_the_same_prefix` and `keeps_the_notices_of_a_shop_that_stores_no_requests`.
