# A withdrawn order committed after an approval-key replacement and a restore

Status: fixed

A model testing court orders restored a backup in which a published freeze was still a draft, after the proposer had replaced its
approval key. Withdrawing the draft succeeded, and the other banks then committed the freeze.

A restored console learns that it published a draft from its own relayed approval. It drops one that a replaced key has signed, yet
counted its recovery as complete, and so discarded the draft only locally.

A bank whose approval key differs from that of the genesis now revokes every draft that it discards. The cost: discarding needs a quorum
there, and the ledger shows the draft's id. Treating a draft as published on a peer's unverifiable statement was rejected, because one
faulty bank that knows the id could then download the draft.

Test: `revokes_a_restored_draft_whose_approval_is_void` (tests/console/order_decisions.rs).
