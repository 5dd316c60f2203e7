# The browser test no longer restores more than one payout

Status: not a bug

A model reading the history found that the simulated restore in `test_registration_deposit_and_payout` deletes one payout, where it once
deleted all, and suspected that a restore that loses several was untested.

`completes_each_interrupted_payout_once` (tests/console/payouts.rs) covers it with real files. It puts back a console's older files after two
payouts have completed: one is open in those files, and the other is absent. Both must become `uncertain`, refuse a second payout, and be
settled by a checker. The browser test checks the pages of one such payout; it does not render a list of several.
