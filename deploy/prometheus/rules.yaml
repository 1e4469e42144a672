# Alerts on the checker itself. Violations are paged by the cell, not by these rules.
groups:
  - name: plimsoll
    rules:
      - alert: PlimsollMetricsAbsent
        expr: absent(plimsoll_quorum)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: No Plimsoll node is being scraped.}
      - alert: PlimsollCellDown
        expr: max by (job) (up) == 0 and on (job) max by (job) (last_over_time(plimsoll_quorum[7d]))
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No node of {{ $labels.job }} can be scraped, so its clusters may be unchecked."}
      - alert: PlimsollCellWithoutQuorum
        expr: max by (job) (plimsoll_quorum) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.job }} has no quorum, so no cluster is checked."}
      - alert: PlimsollNodeAwaited
        expr: max by (job, peer) (plimsoll_awaited_peer{reason!="formation"}) == 1 unless on (job) max by (job) (plimsoll_quorum) == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.job }} waits for node {{ $labels.peer }}. Run plimsoll status."}
      - alert: PlimsollMemberUnreachable
        expr: min by (job, member) (plimsoll_member_reachable and on (job, instance) plimsoll_quorum == 1) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.member }} of {{ $labels.job }} is unreachable."}
      - alert: PlimsollCertificateExpiring
        expr: plimsoll_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} or its authority expires within 14 days."}
      - alert: PlimsollNodeNotReady
        expr: plimsoll_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not caught up or has no quorum."}
      - alert: PlimsollShardUnavailable
        expr: max by (job, shard) (plimsoll_shard_available and on (job, instance) plimsoll_ready == 1) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Tenant shard {{ $labels.shard }} of {{ $labels.job }} accepts no actions."}
      - alert: PlimsollClusterUnchecked
        expr: max by (job, cluster) (plimsoll_cluster_current and on (job, instance) plimsoll_ready == 1) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Cluster {{ $labels.cluster }} stays unchecked."}
      - alert: PlimsollWindowLost
        # The versions before a cluster's attachment are a lost window too.
        expr: |
          max by (job, cluster) (plimsoll_cluster_lost_windows) > max by (job, cluster) (last_over_time(plimsoll_cluster_lost_windows[1d] offset 15m))
          unless max by (job, cluster) (last_over_time(plimsoll_cluster_checked_version[1d] offset 15m)) == 0
        labels: {severity: warning}
        annotations: {summary: "Some versions of cluster {{ $labels.cluster }} can never be checked."}
      - alert: PlimsollRuleNotCovered
        # An absent series means coverage only if the cluster was attached and scraped at that time.
        expr: |
          (max by (job, cluster, rule) (plimsoll_cluster_uncovered_rule) unless max by (job, cluster, rule) (last_over_time(plimsoll_cluster_uncovered_rule[5m] offset 1h)))
          and on (job, cluster) max by (job, cluster) (last_over_time(plimsoll_cluster_checked_version[5m] offset 1h)) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The source of cluster {{ $labels.cluster }} has begun to report that {{ $labels.rule }} cannot be checked."}
      - alert: PlimsollAlertLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(plimsoll_alert_latency_seconds_bucket[5m]))) > 3
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "p99 from commit to alert is above 3 s in {{ $labels.job }}."}
      - alert: PlimsollOverloaded
        expr: sum by (job) (rate(plimsoll_http_requests_total{route="POST /v1/actions", code="429"}[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.job }} refuses actions because it is overloaded."}
      - alert: PlimsollDiskLow
        expr: plimsoll_disk_available_bytes < 2 * plimsoll_disk_reserve_bytes
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} will soon refuse actions for lack of disk space."}
      - alert: PlimsollCheckpointsFailing
        expr: increase(plimsoll_checkpoint_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write checkpoints, so its log grows."}
      - alert: PlimsollNodesDisagree
        expr: increase(plimsoll_digest_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} computed verdicts that differ from the committed ones."}
      - alert: PlimsollRepairStuck
        expr: plimsoll_repairing == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} still lacks older verdicts or alerts. Replace no other disk."}
      - alert: PlimsollAlertRetentionNearlyFull
        expr: max by (job) (plimsoll_retained_bytes{data="alerts"} / plimsoll_retention_limit_bytes) > 0.8
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.job }} will remove alerts before their age limit unless retention.alert_bytes is raised."}
      - alert: PlimsollWindowRetentionNearlyFull
        expr: max by (job) (plimsoll_retained_bytes{data="windows"} / plimsoll_retention_limit_bytes) > 0.8
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.job }} will stop answering for windows before their age limit unless retention.verdict_bytes is raised."}
      - alert: PlimsollDeliveryFailing
        expr: |
          max by (job, receiver) (plimsoll_delivery_pending) > 0
          unless (
            sum by (job, receiver) (rate(plimsoll_delivery_requests_total{outcome="accepted"}[2m])) > 0
            unless sum by (job, receiver) (rate(plimsoll_delivery_requests_total{outcome="failed"}[2m])) > 0
          )
          or sum by (job, receiver) (rate(plimsoll_delivery_requests_total{outcome="failed"}[2m])) > 0
          unless sum by (job, receiver) (rate(plimsoll_delivery_requests_total{outcome="accepted"}[2m])) > 0
          and on (job, receiver) plimsoll_delivery_pending
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "Receiver {{ $labels.receiver }} does not accept its notifications."}
      - alert: PlimsollNotificationsDropped
        expr: delta(plimsoll_delivery_dropped_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.job }} discarded notifications that an endpoint never accepted."}
