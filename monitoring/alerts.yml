groups:
  - name: meterchain
    rules:
      - alert: MeterchainNodeDown
        expr: up{job="meterchain"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The node does not answer.
      - alert: MeterchainNodeNotReady
        expr: meterchain_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node has not caught up.
      - alert: MeterchainNodeDiverged
        expr: meterchain_diverged == 1
        labels: { severity: critical }
        annotations:
          summary: The node disagrees with a certified block and has stopped applying blocks.
      - alert: MeterchainFinalityStalled
        expr: meterchain_stalled_seconds{activity="finality"} > 0
        labels: { severity: critical }
        annotations:
          summary: No block is becoming final on the node.
      - alert: MeterchainActivityStalled
        expr: meterchain_stalled_seconds{activity!="finality"} > 0
        labels: { severity: critical }
        annotations:
          summary: The node's {{ $labels.activity }} has stalled.
      - alert: MeterchainFinalitySlow
        expr: histogram_quantile(0.9, rate(meterchain_finality_latency_seconds_bucket[2m])) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A tenth of the blocks become final more than 500 ms after their block time.
      - alert: MeterchainSlotsMissed
        expr: increase(meterchain_missed_slots_total[5m]) > 12
        labels: { severity: warning }
        annotations:
          summary: More than 2% of the slots have no block.
      - alert: MeterchainQuorumAtRisk
        expr: meterchain_quorum_margin < 1 and meterchain_voting == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The chain cannot lose another producer.
      - alert: MeterchainRegionLossWouldHalt
        expr: meterchain_region_loss_margin < 0 and meterchain_regions > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The chain would halt if its largest region were lost.
      - alert: MeterchainProducerGated
        expr: meterchain_gated == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The rejoin gate keeps the producer from voting.
      - alert: MeterchainClockSkewed
        expr: abs(meterchain_peer_clock_skew_seconds) > 0.15
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The clock is more than 150 ms from those of the other producers.
      - alert: MeterchainInvalidBlock
        expr: increase(meterchain_invalid_blocks_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: A producer signed an invalid block. The log names it.
      - alert: MeterchainEquivocation
        expr: meterchain_equivocations_total > 0
        labels: { severity: critical }
        annotations:
          summary: A producer sent conflicting votes. Two nodes may be using its key.
      - alert: MeterchainNodeLagging
        expr: meterchain_lag_blocks > 10 and meterchain_ready == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node is more than 10 blocks behind.
      - alert: MeterchainMempoolFull
        expr: rate(meterchain_refusals_total{code="mempool_full"}[2m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node refuses transactions for lack of capacity.
      - alert: MeterchainBillsAtCeiling
        expr: sum without (bound) (rate(meterchain_clamped_bills_total{bound="ceiling"}[5m])) > 0.5 * (sum without (outcome) (rate(meterchain_final_transactions_total[5m])) > 10)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A busy producer bills most transactions at the ceiling. It is too slow for the fuel rates.
      - alert: MeterchainCallsFailing
        expr: increase(meterchain_failed_calls_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: A call after a draw failed, so a prize may be unpaid. `meterchain tx list-owed` lists what is owed.
      - alert: MeterchainDiskFilling
        expr: predict_linear(meterchain_disk_available_bytes[1h], 24 * 3600) < 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The disk will be full within a day.
      - alert: MeterchainArchiveFailing
        # The second term is for snapshots, which are attempted too rarely for the first.
        expr: >-
          changes(meterchain_archive_errors[5m]) > 0
          or (changes(meterchain_archive_errors[8m]) > 0 and changes(meterchain_archive_errors[1h] offset 8m) > 0)
        for: 7m
        labels: { severity: warning }
        annotations:
          summary: The archive is unreachable, full or damaged. The node's log has the cause.
      - alert: MeterchainArchiveBehind
        expr: meterchain_unarchived_blocks > 1200
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Ten minutes of blocks are not in the archive, so the node cannot prune them.
      - alert: MeterchainDiskFull
        expr: meterchain_disk_available_bytes < 2 ^ 29
        labels: { severity: critical }
        annotations:
          summary: Less than 512 MiB are free. The node stops when a write fails.
      - alert: MeterchainSocketsNearLimit
        expr: meterchain_api_sockets > 0.8 * meterchain_api_socket_limit
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node has little room for the players of one that fails. Add a gateway.
      - alert: MeterchainSocketsRefused
        expr: increase(meterchain_api_refused_sockets_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The node refuses WebSockets at its limit. Add a gateway, or raise the open-file limit.
      - alert: MeterchainGatewayStale
        expr: meterchain_api_stale == 1 and meterchain_gateway_final_height
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The gateway has no recent block and serves no sockets. Its /v1/status gives each follower's reason.
      - alert: MeterchainGatewayWithoutSpareFollower
        expr: meterchain_gateway_usable_followers < 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The gateway cannot lose another follower.
      - alert: MeterchainGatewayInvalidMessage
        expr: meterchain_gateway_invalid_messages_total > 0
        labels: { severity: critical }
        annotations:
          summary: Follower {{ $labels.follower }} sent the gateway data that failed verification.
