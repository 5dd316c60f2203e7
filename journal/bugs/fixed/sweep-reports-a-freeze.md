# A sweep made a wallet report a freeze

Status: fixed

`spends_fragmented_balance` failed with `FrozenWhilePending` once [its ledger had delays](wallets-drop-their-delays.md). The driver took every witness without a leaf of the freeze list for a freeze, and a sweep's witness has none.
The status said "frozen" until the next ordinary witness, and a waiting payment failed if no request was running meanwhile, as during a delay. Version 0.4.0 did that above 730 payments/s.

The driver now ignores a sweep's witness. That test shows it.
