# Two equal requests from before 0.4.0 can be confused

Status: open until those requests expire

Two copies of a wallet of 0.3.0 or earlier could [issue one tag](../../request-nonce.md). A payer of 0.2.0 or earlier sends only the tag, the amount and the memo. If those are equal in both requests, its payment has no bit that depends on which one it
pays, so the payee cannot tell. Counting it for neither would leave every honest payment of such a payer without its request.

`known_issue_attributes_no_payment_of_an_equal_request_without_a_fingerprint` shows it.
