# `pay` did not end with a wrong clock on a slow connection

Status: fixed

A model testing the wallet set its clock 60 s ahead, behind a proxy with a round trip of 1.8 s. Every checkpoint looked outdated. Asking all banks took over 4 s, so it always found a newer one, and
the round started again without a limit.

The wallet now remembers the clock's offset from that answer, and judges later checkpoints by it. A wrong clock thus costs one repetition for each process. A round's other restarts have a timeout.

`tests/cases/wallet_wrong_clock_hangs_payment.sh` shows it.
