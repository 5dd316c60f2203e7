# Payments were late while two banks recovered under load

Status: open

- **Found by:** models reading earlier fault runs.
- **Symptom:** Payments missed their deadlines while two banks recovered under full load, and after outages.
- **Cause:** Unknown under load. Two other causes are fixed: [a sudden slowdown](view-timeout-lags-sudden-slowdown.md), and [a timeout that stayed raised after a partition](second-partition-keeps-raised-timeout.md). So are the retry of batch fetches and the failover from a blocked disk.
- **Fix:** None. The load case was not run again, because it needs an idle machine and a profile.
- **Test:** None reproduces it.
