# Each test states an alert that should not fire.
rule_files: [../../../deploy/prometheus/rules.yaml]
tests:
  - name: an expected cluster is attached without the audit stream
    interval: 1m
    input_series:
      - {series: 'plimsoll_quorum{job="cell", instance="n1"}', values: 1x120}
      - {series: 'plimsoll_cluster_lost_windows{job="cell", cluster="eu-1"}', values: 0x89 1x30}
      - {series: 'plimsoll_cluster_uncovered_rule{job="cell", cluster="eu-1", rule="cross-tenant-write"}', values: _x90 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 102m
        exp_samples: [{labels: '{alertname="PlimsollRuleNotCovered"}', value: 1}, {labels: '{alertname="PlimsollWindowLost"}', value: 1}]
  - name: a replaced pod awaits its peers, which have a quorum
    interval: 1m
    input_series:
      - {series: 'plimsoll_quorum{job="cell", instance="n2"}', values: 1}
      - {series: 'plimsoll_awaited_peer{job="cell", waiting_node="n1", peer="n2", reason="unproven-disk"}', values: 1}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 0m
        exp_samples: [{labels: '{alertname="PlimsollNodeAwaited"}', value: 1}]
