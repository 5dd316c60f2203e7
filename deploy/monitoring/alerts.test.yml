# Run with: promtool test rules deploy/monitoring/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy bank has no alert, even if scrapes are a minute apart
    interval: 1m
    input_series:
      - { series: 'up{job="septet"}', values: 1x90 }
      - { series: 'septet_ready', values: 1x90 }
      - { series: 'septet_certified_time_seconds', values: 0+60x90 }
      - { series: 'septet_clock_time_seconds', values: 0+60x90 }
      - { series: 'septet_connected_validators', values: 6x90 }
      - { series: 'septet_consensus_sync_seconds_bucket{le="0.05"}', values: 0+100x90 }
      - { series: 'septet_consensus_sync_seconds_bucket{le="0.1"}', values: 0+100x90 }
      - { series: 'septet_consensus_sync_seconds_bucket{le="+Inf"}', values: 0+100x90 }
      - { series: 'septet_finalized_height', values: 5+600x90 }
      - { series: 'septet_executed_height', values: 0+600x90 }
      - { series: 'septet_disk_available_bytes', values: 1e12-1e6x90 }
      - { series: 'septet_store_missing_blocks', values: 0x90 }
      - { series: 'septet_incomplete_shards', values: 0x90 }
      - { series: 'septet_store_index_repairs_total', values: 0x90 }
      - { series: 'septet_snapshot_mismatches_total', values: 0x90 }
      - { series: 'septet_worker_api_errors_total{code="overloaded"}', values: 0+10x90 }
      - { series: 'septet_http_evicted_connections_total{cause="drained"}', values: 3x90 }
      - { series: 'septet_tls_certificate_expiry_time_seconds', values: 2e6x90 }
      - { series: 'septet_custodian_has_key_share', values: 1x90 }
      - { series: 'septet_custodian_month_keys', values: 13x90 }
      - { series: 'septet_custodian_bad_dealings', values: 0x90 }
      - { series: 'septet_console_waiting_orders{awaited_role="maker"}', values: 0x90 }
      - { series: 'septet_console_due_orders', values: 0x90 }
      - { series: 'septet_console_failing_tasks', values: 0x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 80m45s
        exp_samples: []

  - name: every fault fires its alert
    interval: 1m
    input_series:
      - { series: 'up{job="septet"}', values: 0x90 }
      - { series: 'septet_ready', values: 0x90 }
      - { series: 'septet_certified_time_seconds', values: 0x90 }
      - { series: 'septet_clock_time_seconds', values: -5x90 }
      - { series: 'septet_connected_validators', values: 4x90 }
      - { series: 'septet_consensus_sync_seconds_bucket{le="0.05"}', values: 0+90x90 }
      - { series: 'septet_consensus_sync_seconds_bucket{le="0.1"}', values: 0+100x90 }
      - { series: 'septet_consensus_sync_seconds_bucket{le="+Inf"}', values: 0+100x90 }
      - { series: 'septet_finalized_height', values: 0+600x90 }
      - { series: 'septet_executed_height', values: 0+500x90 }
      - { series: 'septet_disk_available_bytes', values: 9e9-1e6x90 }
      - { series: 'septet_store_missing_blocks', values: 1x90 }
      - { series: 'septet_store_index_repairs_total', values: 1x90 }
      - { series: 'septet_store_history_repairs_total', values: 1x90 }
      - { series: 'septet_archive_failing', values: 1x90 }
      - { series: 'septet_archive_delay_seconds', values: 0+120x90 }
      - { series: 'septet_snapshot_mismatches_total', values: 1x90 }
      - { series: 'septet_worker_api_errors_total{code="overloaded"}', values: 0+600x90 }
      - { series: 'septet_http_evicted_connections_total{cause="drained"}', values: 0+9x90 }
      - { series: 'septet_tls_certificate_expiry_time_seconds', values: 1e6x90 }
      - { series: 'septet_custodian_has_key_share', values: 0x90 }
      - { series: 'septet_incomplete_shards', values: 1x90 }
      - { series: 'septet_custodian_bad_dealings', values: 1x90 }
      - { series: 'septet_console_waiting_orders{awaited_role="maker"}', values: 1x40 0x49 }
      - { series: 'septet_console_waiting_orders{awaited_role="checker"}', values: 0x40 1x49 }
      - { series: 'septet_console_due_orders', values: 1x90 }
      - { series: 'septet_console_failing_tasks', values: 1x90 }
      - { series: 'septet_validator_violations_total{bank="7"}', values: 1x90 }
      - { series: 'septet_worker_invalid_batches_total{origin="7"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - { labels: '{alertname="SeptetProcessDown"}', value: 1 }
          - { labels: '{alertname="SeptetProcessNotReady"}', value: 1 }
          - { labels: '{alertname="SeptetLedgerStalled"}', value: 1 }
          - { labels: '{alertname="SeptetClockBehind"}', value: 1 }
          - { labels: '{alertname="SeptetBankUnreachable"}', value: 1 }
          - { labels: '{alertname="SeptetNoFaultMargin"}', value: 1 }
          - { labels: '{alertname="SeptetSlowDisk"}', value: 1 }
          - { labels: '{alertname="SeptetExecutionLags"}', value: 1 }
          - { labels: '{alertname="SeptetDiskFillsWithinTwoWeeks"}', value: 1 }
          - { labels: '{alertname="SeptetDiskAlmostFull"}', value: 1 }
          - { labels: '{alertname="SeptetHistoryIncomplete"}', value: 1 }
          - { labels: '{alertname="SeptetShardsIncomplete"}', value: 1 }
          - { labels: '{alertname="SeptetIndexRepaired"}', value: 1 }
          - { labels: '{alertname="SeptetHistoryRepaired"}', value: 1 }
          - { labels: '{alertname="SeptetArchiveFailing"}', value: 1 }
          - { labels: '{alertname="SeptetArchiveSlow"}', value: 1 }
          - { labels: '{alertname="SeptetSnapshotMismatch"}', value: 1 }
          - { labels: '{alertname="SeptetPaymentsRefused"}', value: 1 }
          - { labels: '{alertname="SeptetConnectionsAtLimit"}', value: 1 }
          - { labels: '{alertname="SeptetCertificateExpires"}', value: 1 }
          - { labels: '{alertname="SeptetKeyShareMissing"}', value: 1 }
          - { labels: '{alertname="SeptetInvalidDealing"}', value: 1 }
          - { labels: '{alertname="SeptetConsensusViolation"}', value: 1 }
          - { labels: '{alertname="SeptetInvalidBatch"}', value: 1 }
          - { labels: '{alertname="SeptetOrderAwaitsApproval"}', value: 1 }
          - { labels: '{alertname="SeptetOrderDue"}', value: 1 }
          - { labels: '{alertname="SeptetConsoleTaskFails"}', value: 1 }

  - name: monthly keys alert if generation stops, but not while a new ledger generates them
    interval: 4m
    input_series:
      - { series: 'septet_custodian_month_keys', values: 1x89 7x89 13x179 12x420 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 47h
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 49h
        exp_samples:
          - { labels: '{alertname="SeptetFewMonthlyKeys"}', value: 1 }

  - name: each invalid dealing alerts for one day
    interval: 4m
    input_series:
      - { series: 'septet_custodian_bad_dealings', values: 0x14 1x389 2x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 24h
        exp_samples:
          - { labels: '{alertname="SeptetInvalidDealing"}', value: 1 }
      - expr: count by (alertname) (ALERTS)
        eval_time: 26h
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 28h
        exp_samples:
          - { labels: '{alertname="SeptetInvalidDealing"}', value: 1 }
