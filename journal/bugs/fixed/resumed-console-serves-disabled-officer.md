# A resumed console served an officer whom a standby had disabled

Status: fixed

**Found.** A model testing the console paused it, disabled a maker on a standby, and resumed it. The maker then made a deposit.

**Cause.** A running console read anchored revocations only once a minute.

**Fix.** The anchor loop asks its validator for a new anchor every 200 ms, and applies the revocations when there is one. A new
deposit and a payout also read the ledger before they are stored. Other officers' tokens stay valid.

**Test.** `tests/cases/resumed_console_serves_disabled_officer.sh`.
