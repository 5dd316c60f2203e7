# Prometheus alert rules for one bank. They expect the scrape job to be named "septet".
groups:
  - name: septet
    rules:
      - alert: SeptetProcessDown
        expr: up{job="septet"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The process {{ $labels.instance }} does not answer. Its last log line names the cause."
      - alert: SeptetProcessNotReady
        expr: septet_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.role }} is not ready. septet bank status names the cause."
      - alert: SeptetLedgerStalled
        expr: timestamp(septet_certified_time_seconds) - septet_certified_time_seconds > 30
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No checkpoint for 30 seconds. Fewer than five banks work, or this bank is cut off."
      - alert: SeptetClockBehind
        expr: septet_certified_time_seconds - septet_clock_time_seconds > 2
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The validator's clock is {{ $value | humanizeDuration }} behind the ledger, so it refuses new blocks."
      - alert: SeptetBankUnreachable
        expr: septet_connected_validators < 6
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The validator reaches only {{ $value }} of the six other banks."
      - alert: SeptetNoFaultMargin
        expr: septet_connected_validators <= 4
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Two or more banks are unreachable. Do not stop this bank."
      - alert: SeptetSlowDisk
        expr: histogram_quantile(0.99, rate(septet_consensus_sync_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The validator's fsync p99 is above 50 ms, which slows every payment."
      - alert: SeptetExecutionLags
        expr: septet_finalized_height - septet_executed_height > 200
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Execution is {{ $value }} blocks behind consensus."
      - alert: SeptetDiskFillsWithinTwoWeeks
        expr: predict_linear(septet_disk_available_bytes[1d], 14 * 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The disk of the {{ $labels.role }} will be full within two weeks."
      - alert: SeptetDiskAlmostFull
        expr: septet_disk_available_bytes < 10e9
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.role }} has less than 10 GB. It stops when its disk is full."
      - alert: SeptetHistoryIncomplete
        expr: septet_store_missing_blocks > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The validator is still restoring {{ $value }} old blocks, and cannot serve their payments. No other bank may replace its disk meanwhile."
      - alert: SeptetShardsIncomplete
        expr: septet_incomplete_shards > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards of the key index lack a current copy, so the validator's own index grows. `septet shard status` names the machine."
      - alert: SeptetIndexRepaired
        expr: septet_store_index_repairs_total > 0
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "The validator has repaired a damaged index file. Check its disk."
      - alert: SeptetHistoryRepaired
        expr: septet_store_history_repairs_total > 0
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "The validator has repaired damaged history. Check its disk and its archive."
      - alert: SeptetArchiveFailing
        expr: avg_over_time(septet_archive_failing[10m]) > 0.5
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "The validator cannot write, read or repair its archive, and deletes nothing. Its log has the cause."
      - alert: SeptetArchiveSlow
        expr: septet_archive_delay_seconds > 3600
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "History is still on the validator's disk {{ $value | humanizeDuration }} after its retention period."
      - alert: SeptetSnapshotMismatch
        expr: septet_snapshot_mismatches_total > 0
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "The validator's state or key index differs from the one that five banks signed."
      - alert: SeptetPaymentsRefused
        expr: rate(septet_worker_api_errors_total{code="overloaded"}[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The worker refuses payments for lack of capacity."
      - alert: SeptetConnectionsAtLimit
        expr: sum without (cause) (rate(septet_http_evicted_connections_total{cause="drained"}[5m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Port {{ $labels.port }} is at its connection limit, so clients wait. Add a worker."
      - alert: SeptetCertificateExpires
        expr: septet_tls_certificate_expiry_time_seconds - septet_clock_time_seconds < 14 * 86400
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "The TLS certificate of the {{ $labels.role }} expires within two weeks, or has expired."
      - alert: SeptetKeyShareMissing
        expr: septet_custodian_has_key_share == 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "The custodian has no key share. Run septet key status."
      # A new ledger takes 12 hours to get the keys of the current month and the next twelve.
      - alert: SeptetFewMonthlyKeys
        expr: septet_custodian_month_keys < 13
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value }} of the 13 monthly keys for the coming year exist. Run septet key status."
      # The ledger's count never decreases, so this alert ends a day after the count rises.
      - alert: SeptetInvalidDealing
        expr: >-
          septet_custodian_bad_dealings > 0
          unless septet_custodian_bad_dealings == max_over_time(septet_custodian_bad_dealings[7d] offset 1d)
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "A bank signed an invalid dealing. septet key status names it."
      - alert: SeptetConsensusViolation
        expr: septet_validator_violations_total > 0
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "Bank {{ $labels.bank }} broke the consensus protocol. The validator's log has the details."
      - alert: SeptetInvalidBatch
        expr: septet_worker_invalid_batches_total > 0
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "Bank {{ $labels.origin }} signed an invalid batch."
      - alert: SeptetOrderAwaitsApproval
        expr: sum without (awaited_role) (septet_console_waiting_orders) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} court orders wait for this bank's officers."
      - alert: SeptetOrderDue
        expr: septet_console_due_orders > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} court orders are overdue or due within 24 hours, and have not been executed."
      - alert: SeptetConsoleTaskFails
        expr: septet_console_failing_tasks > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} background tasks of the console keep failing. Its log names them and the causes."
