# Each alert must fire for the faulty instance and not for the healthy one.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - series: up{job="meterchain",instance="healthy"}
        values: 1x20
      - series: up{job="meterchain",instance="faulty"}
        values: 0x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainNodeDown
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The node does not answer.
  - interval: 30s
    input_series:
      - series: meterchain_ready{job="meterchain",instance="healthy"}
        values: 0 0 1x18
      - series: meterchain_ready{job="meterchain",instance="faulty"}
        values: 0x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainNodeNotReady
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The node has not caught up.
  - interval: 30s
    input_series:
      - series: meterchain_diverged{job="meterchain",instance="healthy"}
        values: 0x20
      - series: meterchain_diverged{job="meterchain",instance="faulty"}
        values: 1x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainNodeDiverged
        exp_alerts:
          - exp_labels: { severity: critical, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The node disagrees with a certified block and has stopped applying blocks.
  - interval: 30s
    input_series:
      - series: meterchain_stalled_seconds{job="meterchain",instance="healthy",activity="finality"}
        values: 0x20
      - series: meterchain_stalled_seconds{job="meterchain",instance="faulty",activity="finality"}
        values: 0x19 5
      - series: meterchain_stalled_seconds{job="meterchain",instance="healthy",activity="checkpoint"}
        values: 0x20
      - series: meterchain_stalled_seconds{job="meterchain",instance="faulty",activity="checkpoint"}
        values: 0x19 11
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainFinalityStalled
        exp_alerts:
          - exp_labels: { severity: critical, job: meterchain, instance: faulty, activity: finality }
            exp_annotations:
              summary: No block is becoming final on the node.
      - eval_time: 10m
        alertname: MeterchainActivityStalled
        exp_alerts:
          - exp_labels: { severity: critical, job: meterchain, instance: faulty, activity: checkpoint }
            exp_annotations:
              summary: The node's checkpoint has stalled.
  - interval: 30s
    input_series:
      - series: meterchain_disk_available_bytes{job="meterchain",instance="healthy"}
        values: 2000000000x20
      - series: meterchain_disk_available_bytes{job="meterchain",instance="faulty"}
        values: 100000000x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainDiskFull
        exp_alerts:
          - exp_labels: { severity: critical, job: meterchain, instance: faulty }
            exp_annotations:
              summary: Less than 512 MiB are free. The node stops when a write fails.
  - interval: 30s
    input_series:
      - series: meterchain_finality_latency_seconds_bucket{le="0.5",job="meterchain",instance="healthy"}
        values: 0+60x20
      - series: meterchain_finality_latency_seconds_bucket{le="0.5",job="meterchain",instance="faulty"}
        values: 0+30x20
      - series: meterchain_finality_latency_seconds_bucket{le="1",job="meterchain",instance="healthy"}
        values: 0+60x20
      - series: meterchain_finality_latency_seconds_bucket{le="1",job="meterchain",instance="faulty"}
        values: 0+60x20
      - series: meterchain_finality_latency_seconds_bucket{le="+Inf",job="meterchain",instance="healthy"}
        values: 0+60x20
      - series: meterchain_finality_latency_seconds_bucket{le="+Inf",job="meterchain",instance="faulty"}
        values: 0+60x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainFinalitySlow
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: A tenth of the blocks become final more than 500 ms after their block time.
  - interval: 30s
    input_series:
      - series: meterchain_missed_slots_total{job="meterchain",instance="healthy"}
        values: 0+1x20
      - series: meterchain_missed_slots_total{job="meterchain",instance="faulty"}
        values: 0+3x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainSlotsMissed
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: More than 2% of the slots have no block.
  - interval: 30s
    input_series:
      - series: meterchain_quorum_margin{job="meterchain",instance="healthy"}
        values: 1x20
      - series: meterchain_quorum_margin{job="meterchain",instance="faulty"}
        values: 0x20
      - series: meterchain_voting{job="meterchain",instance="healthy"}
        values: 1x20
      - series: meterchain_voting{job="meterchain",instance="faulty"}
        values: 1x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainQuorumAtRisk
        exp_alerts:
          - exp_labels: { severity: critical, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The chain cannot lose another producer.
  - interval: 30s
    input_series:
      - series: meterchain_region_loss_margin{job="meterchain",instance="healthy"}
        values: 0x20
      - series: meterchain_regions{job="meterchain",instance="healthy"}
        values: 4x20
      - series: meterchain_region_loss_margin{job="meterchain",instance="local"}
        values: -15x20
      - series: meterchain_regions{job="meterchain",instance="local"}
        values: 1x20
      - series: meterchain_region_loss_margin{job="meterchain",instance="faulty"}
        values: -1x20
      - series: meterchain_regions{job="meterchain",instance="faulty"}
        values: 3x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainRegionLossWouldHalt
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The chain would halt if its largest region were lost.
  - interval: 30s
    input_series:
      - series: meterchain_gated{job="meterchain",instance="healthy"}
        values: 1 0x19
      - series: meterchain_gated{job="meterchain",instance="faulty"}
        values: 1x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainProducerGated
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The rejoin gate keeps the producer from voting.
  - interval: 30s
    input_series:
      - series: meterchain_peer_clock_skew_seconds{job="meterchain",instance="healthy"}
        values: 0.05x20
      - series: meterchain_peer_clock_skew_seconds{job="meterchain",instance="faulty"}
        values: -0.3x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainClockSkewed
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The clock is more than 150 ms from those of the other producers.
  - interval: 30s
    input_series:
      - series: meterchain_invalid_blocks_total{rule="R7",job="meterchain",instance="healthy"}
        values: 0x20
      - series: meterchain_invalid_blocks_total{rule="R7",job="meterchain",instance="faulty"}
        values: 0x10 1x9
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainInvalidBlock
        exp_alerts:
          - exp_labels: { severity: critical, job: meterchain, instance: faulty, rule: R7 }
            exp_annotations:
              summary: A producer signed an invalid block. The log names it.
  - interval: 30s
    input_series:
      - series: meterchain_equivocations_total{producer="p1",job="meterchain",instance="healthy"}
        values: 0x20
      - series: meterchain_equivocations_total{producer="p1",job="meterchain",instance="faulty"}
        values: 1x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainEquivocation
        exp_alerts:
          - exp_labels: { severity: critical, job: meterchain, instance: faulty, producer: p1 }
            exp_annotations:
              summary: A producer sent conflicting votes. Two nodes may be using its key.
  - interval: 30s
    input_series:
      - series: meterchain_lag_blocks{job="meterchain",instance="healthy"}
        values: 1x20
      - series: meterchain_lag_blocks{job="meterchain",instance="faulty"}
        values: 40x20
      - series: meterchain_ready{job="meterchain",instance="healthy"}
        values: 1x20
      - series: meterchain_ready{job="meterchain",instance="faulty"}
        values: 1x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainNodeLagging
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The node is more than 10 blocks behind.
  - interval: 30s
    input_series:
      - series: meterchain_refusals_total{code="mempool_full",job="meterchain",instance="healthy"}
        values: 7x20
      - series: meterchain_refusals_total{code="mempool_full",job="meterchain",instance="faulty"}
        values: 0+100x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainMempoolFull
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty, code: mempool_full }
            exp_annotations:
              summary: The node refuses transactions for lack of capacity.
  - interval: 30s
    input_series:
      - series: meterchain_clamped_bills_total{bound="ceiling",producer="p1",job="meterchain",instance="healthy"}
        values: 0+60x20
      - series: meterchain_clamped_bills_total{bound="ceiling",producer="p1",job="meterchain",instance="faulty"}
        values: 0+5000x20
      - series: meterchain_final_transactions_total{outcome="executed",producer="p1",job="meterchain",instance="healthy"}
        values: 0+6000x20
      - series: meterchain_final_transactions_total{outcome="executed",producer="p1",job="meterchain",instance="faulty"}
        values: 0+6000x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainBillsAtCeiling
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty, producer: p1 }
            exp_annotations:
              summary: A busy producer bills most transactions at the ceiling. It is too slow for the fuel rates.
  - interval: 30s
    input_series:
      - series: meterchain_disk_available_bytes{job="meterchain",instance="healthy"}
        values: 9e11-3e7x20
      - series: meterchain_disk_available_bytes{job="meterchain",instance="faulty"}
        values: 5e10-3e7x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The disk will be full within a day.
  - interval: 30s
    input_series:
      - series: meterchain_archive_errors{job="meterchain",instance="healthy"}
        values: 0 1x19
      - series: meterchain_archive_errors{job="meterchain",instance="faulty"}
        values: 0+1x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainArchiveFailing
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The archive is unreachable, full or damaged. The node's log has the cause.
  - interval: 30s
    input_series:
      - series: meterchain_archive_errors{job="meterchain",instance="healthy"}
        values: 0 1 2x38
      - series: meterchain_archive_errors{job="meterchain",instance="faulty"}
        values: 0 1x10 2x10 3x10 4x10
    alert_rule_test:
      - eval_time: 17m
        alertname: MeterchainArchiveFailing
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The archive is unreachable, full or damaged. The node's log has the cause.
  - interval: 30s
    input_series:
      - series: meterchain_unarchived_blocks{job="meterchain",instance="healthy"}
        values: 130x20
      - series: meterchain_unarchived_blocks{job="meterchain",instance="faulty"}
        values: 1000+60x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainArchiveBehind
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: Ten minutes of blocks are not in the archive, so the node cannot prune them.
  - interval: 30s
    input_series:
      - series: meterchain_failed_calls_total{job="meterchain",instance="healthy"}
        values: 3x20
      - series: meterchain_failed_calls_total{job="meterchain",instance="faulty"}
        values: 3x9 4x10
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainCallsFailing
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: A call after a draw failed, so a prize may be unpaid. `meterchain tx list-owed` lists what is owed.
  - interval: 30s
    input_series:
      - series: meterchain_api_sockets{job="meterchain",instance="healthy"}
        values: 700x16 900x4
      - series: meterchain_api_socket_limit{job="meterchain",instance="healthy"}
        values: 1000x20
      - series: meterchain_api_sockets{job="meterchain",instance="faulty"}
        values: 900x20
      - series: meterchain_api_socket_limit{job="meterchain",instance="faulty"}
        values: 1000x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainSocketsNearLimit
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The node has little room for the players of one that fails. Add a gateway.
  - interval: 30s
    input_series:
      - series: meterchain_api_refused_sockets_total{job="meterchain",instance="healthy"}
        values: 0 5x19
      - series: meterchain_api_refused_sockets_total{job="meterchain",instance="faulty"}
        values: 0x15 5x5
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainSocketsRefused
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The node refuses WebSockets at its limit. Add a gateway, or raise the open-file limit.
  - interval: 30s
    input_series:
      - series: meterchain_api_stale{job="meterchain",instance="follower"}
        values: 1x20
      - series: meterchain_api_stale{job="meterchain",instance="healthy"}
        values: 0x19 1
      - series: meterchain_gateway_final_height{job="meterchain",instance="healthy"}
        values: 0+60x20
      - series: meterchain_api_stale{job="meterchain",instance="faulty"}
        values: 1x20
      - series: meterchain_gateway_final_height{job="meterchain",instance="faulty"}
        values: 0x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainGatewayStale
        exp_alerts:
          - exp_labels: { severity: critical, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The gateway has no recent block and serves no sockets. Its /v1/status gives each follower's reason.
  - interval: 30s
    input_series:
      - series: meterchain_gateway_usable_followers{job="meterchain",instance="healthy"}
        values: 2x16 1x4
      - series: meterchain_gateway_usable_followers{job="meterchain",instance="faulty"}
        values: 1x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainGatewayWithoutSpareFollower
        exp_alerts:
          - exp_labels: { severity: warning, job: meterchain, instance: faulty }
            exp_annotations:
              summary: The gateway cannot lose another follower.
  - interval: 30s
    input_series:
      - series: meterchain_gateway_invalid_messages_total{job="meterchain",instance="healthy",follower="f1"}
        values: 0x20
      - series: meterchain_gateway_invalid_messages_total{job="meterchain",instance="faulty",follower="f1"}
        values: _x15 1x5
    alert_rule_test:
      - eval_time: 10m
        alertname: MeterchainGatewayInvalidMessage
        exp_alerts:
          - exp_labels: { severity: critical, job: meterchain, instance: faulty, follower: f1 }
            exp_annotations:
              summary: Follower f1 sent the gateway data that failed verification.
