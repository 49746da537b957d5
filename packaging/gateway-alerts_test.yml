# Run with `promtool test rules`.
rule_files: [gateway-alerts.yml]
evaluation_interval: 10s
tests:
  - name: each alarm pages at once, but for an output that merely has no read-back
    interval: 10s
    input_series:
      - {series: 'qmesh_gateway_output_alarms{alarm="missed"}', values: 1}
      - {series: 'qmesh_gateway_output_alarms{alarm="mismatched"}', values: 1}
      - {series: 'qmesh_gateway_output_alarms{alarm="conflicting"}', values: 1}
      - {series: 'qmesh_gateway_output_alarms{alarm="held_back"}', values: 1}
      - {series: 'qmesh_gateway_output_alarms{alarm="unconfirmed"}', values: 1}
    promql_expr_test:
      - expr: count by (alarm) (ALERTS{alertname="QmeshOrderNotInEffect",alertstate="firing"})
        eval_time: 0s
        exp_samples:
          - {labels: '{alarm="missed"}', value: 1}
          - {labels: '{alarm="mismatched"}', value: 1}
          - {labels: '{alarm="conflicting"}', value: 1}
          - {labels: '{alarm="held_back"}', value: 1}

  - name: a gateway that is dead or has no host pages, and one that restarts does not
    interval: 10s
    input_series:
      - {series: 'up{job="qmesh-gateway",instance="dead"}', values: 0x6}
      - {series: 'up{job="qmesh-gateway",instance="restarts"}', values: 1 1 1 1 1 0 0}
      - {series: 'qmesh_gateway_health{point="host_up",job="qmesh-gateway",instance="alone"}', values: 0x6}
      - {series: 'qmesh_gateway_health{point="missed",job="qmesh-gateway",instance="well"}', values: 0x6}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 60s
        exp_samples: [{labels: '{instance="dead"}', value: 1}, {labels: '{instance="alone"}', value: 1}]

  - name: a handover that goes on waiting is reported, and one that ends is not
    interval: 1m
    input_series:
      - {series: 'qmesh_gateway_health{point="handover_waits",instance="waits"}', values: 1x6}
      - {series: 'qmesh_gateway_health{point="handover_waits",instance="done"}', values: 1 1 1 0x3}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="waits"}', value: 1}]
