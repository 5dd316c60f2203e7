# A shop or bank under `nohup` stopped at SIGHUP

Status: fixed

A model testing the shop found that our handler replaced the inherited disposition. It is now installed only if the signal is not ignored.

Test: `tests/cases/shop_under_nohup_stops_at_hangup.sh`.
