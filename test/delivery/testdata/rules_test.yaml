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
  - name: a receiver that has asked for a pause is failing, and a busy one is not
    interval: 30s
    input_series:
      - {series: 'plimsoll_quorum{job="cell", instance="n1"}', values: 1x30}
      - {series: 'plimsoll_delivery_pending{job="cell", receiver="paused"}', values: 3x30}
      - {series: 'plimsoll_delivery_requests_total{job="cell", receiver="paused", outcome="failed"}', values: 1x30}
      - {series: 'plimsoll_delivery_pending{job="cell", receiver="busy"}', values: 3x30}
      - {series: 'plimsoll_delivery_requests_total{job="cell", receiver="busy", outcome="accepted"}', values: 0+50x30}
    promql_expr_test:
      - expr: count by (alertname, receiver) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="PlimsollDeliveryFailing", receiver="paused"}', value: 1}]
  - name: an awaited node fires at once, but not while a cell forms
    interval: 1m
    input_series:
      - {series: 'plimsoll_awaited_peer{job="cell", waiting_node="n1", peer="n2", reason="unproven-disk"}', values: 1}
      - {series: 'plimsoll_awaited_peer{job="new", waiting_node="n1", peer="n3", reason="formation"}', values: 1}
    promql_expr_test:
      - expr: count by (alertname, peer) (ALERTS{alertstate="firing"})
        eval_time: 0m
        exp_samples: [{labels: '{alertname="PlimsollNodeAwaited", peer="n2"}', value: 1}]
  - name: a cell whose nodes are all down fires, and a job that is no cell does not
    interval: 1m
    input_series:
      - {series: 'plimsoll_quorum{job="alive", instance="n1"}', values: 1x30}
      - {series: 'up{job="alive", instance="n1"}', values: 1x30}
      - {series: 'plimsoll_quorum{job="dead", instance="n1"}', values: 1x5 stale}
      - {series: 'up{job="dead", instance="n1"}', values: 1x5 0x24}
      - {series: 'up{job="database", instance="d1"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{alertname="PlimsollCellDown", job="dead"}', value: 1}]
  - name: a receiver that refuses every watchdog is failing before a page is pending
    interval: 30s
    input_series:
      - {series: 'plimsoll_quorum{job="cell", instance="n1"}', values: 1x30}
      - {series: 'plimsoll_delivery_pending{job="cell", receiver="dead"}', values: 0x30}
      - {series: 'plimsoll_delivery_requests_total{job="cell", receiver="dead", outcome="failed"}', values: 0+6x30}
      - {series: 'plimsoll_delivery_requests_total{job="cell", receiver="removed", outcome="failed"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (alertname, receiver) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="PlimsollDeliveryFailing", receiver="dead"}', value: 1}]
  - name: a window that was lost in an outage of the cell fires
    interval: 1m
    input_series:
      - {series: 'plimsoll_quorum{job="cell", instance="n1"}', values: 1x90}
      - {series: 'plimsoll_cluster_lost_windows{job="cell", cluster="lost"}', values: 1x5 stale _x60 2x20}
      - {series: 'plimsoll_cluster_lost_windows{job="cell", cluster="intact"}', values: 1x5 stale _x60 1x20}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 72m
        exp_samples: [{labels: '{alertname="PlimsollWindowLost", cluster="lost"}', value: 1}]
  - name: an awaited node does not fire while its cell has quorum
    interval: 1m
    input_series:
      - {series: 'plimsoll_awaited_peer{job="cell", waiting_node="n1", peer="n2", reason="unproven-disk"}', values: 1}
      - {series: 'plimsoll_quorum{job="cell", instance="n1"}', values: 0}
      - {series: 'plimsoll_quorum{job="cell", instance="n2"}', values: 1}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 0m, exp_samples: []}
  - name: a loss of coverage fires, and an attachment or an earlier gap in the scrapes does not
    interval: 1m
    input_series:
      - {series: 'plimsoll_quorum{job="cell", instance="n1"}', values: 1x120}
      - {series: 'plimsoll_cluster_checked_version{job="cell", cluster="losing"}', values: 9x120}
      - {series: 'plimsoll_cluster_uncovered_rule{job="cell", cluster="losing", rule="a"}', values: _x90 1x30}
      - {series: 'plimsoll_cluster_checked_version{job="cell", cluster="expected"}', values: 0x89 9x30}
      - {series: 'plimsoll_cluster_lost_windows{job="cell", cluster="expected"}', values: 0x89 1x30}
      - {series: 'plimsoll_cluster_uncovered_rule{job="cell", cluster="expected", rule="a"}', values: _x90 1x30}
      - {series: 'plimsoll_cluster_checked_version{job="cell", cluster="unscraped"}', values: 9x20 stale _x30 9x60}
      - {series: 'plimsoll_cluster_uncovered_rule{job="cell", cluster="unscraped", rule="a"}', values: 1x20 stale _x30 1x60}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 102m
        exp_samples: [{labels: '{alertname="PlimsollRuleNotCovered", cluster="losing"}', value: 1}]
