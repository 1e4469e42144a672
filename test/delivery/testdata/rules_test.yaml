rule_files: [../../../deploy/prometheus/rules.yaml]
tests:
  - name: the view of an isolated node raises no alert about the others
    interval: 1m
    input_series:
      - {series: 'plimsoll_quorum{job="cell", instance="n1"}', values: 1x10 0x10}
      - {series: 'plimsoll_quorum{job="cell", instance="n2"}', values: 0x21}
      - {series: 'plimsoll_member_reachable{job="cell", instance="n1", member="n2"}', values: 0x21}
      - {series: 'plimsoll_member_reachable{job="cell", instance="n2", member="n1"}', values: 0x21}
    promql_expr_test:
      - expr: count by (alertname, member) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="PlimsollMemberUnreachable", member="n2"}', value: 1}]
      - expr: count by (alertname, member) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="PlimsollCellWithoutQuorum"}', value: 1}]
