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
      - {series: 'qmesh_gateway_health{point="blind",job="qmesh-gateway",instance="far"}', values: 1x6}
      - {series: 'qmesh_gateway_health{point="missed",job="qmesh-gateway",instance="well"}', values: 0x6}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 60s
        exp_samples: [{labels: '{instance="dead"}', value: 1}, {labels: '{instance="alone"}', value: 1}, {labels: '{instance="far"}', value: 1}]

  - name: a handover that goes on waiting is reported, and one that ends is not
    interval: 1m
    input_series:
      - {series: 'qmesh_gateway_health{point="handover_waits",instance="waits"}', values: 1x6}
      - {series: 'qmesh_gateway_health{point="handover_waits",instance="done"}', values: 1 1 1 0x3}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="waits"}', value: 1}]

  - name: what would fail the next order shows before it
    interval: 10s
    input_series:
      - {series: 'qmesh_gateway_health{point="bad_links",instance="link"}', values: 1x6}
      - {series: 'qmesh_gateway_health{point="bad_points",instance="meter"}', values: 1x6}
      - {series: 'qmesh_gateway_health{point="bad_disk",instance="disk"}', values: 1x6}
      - {series: 'qmesh_gateway_health{point="bad_links",instance="blip"}', values: 0 0 0 0 0 1 1}
      - {series: 'qmesh_gateway_health{point="needs_settings",instance="old"}', values: 1x6}
      - {series: 'qmesh_gateway_health{point="differs",instance="edited"}', values: 2x6}
      - {series: 'qmesh_gateway_question{question="shed",terms="a",instance="one"}', values: 1x6}
      - {series: 'qmesh_gateway_question{question="shed",terms="b",instance="two"}', values: 1x6}
      - {series: 'qmesh_gateway_question{question="restore",terms="c",instance="one"}', values: 1x6}
      - {series: 'qmesh_gateway_question{question="restore",terms="c",instance="two"}', values: 1x6}
    promql_expr_test:
      - expr: count by (instance, question) (ALERTS{alertstate="firing"})
        eval_time: 60s
        exp_samples:
          - {labels: '{instance="link"}', value: 1}
          - {labels: '{instance="meter"}', value: 1}
          - {labels: '{instance="disk"}', value: 1}
          - {labels: '{instance="old"}', value: 1}
          - {labels: '{instance="edited"}', value: 1}
          - {labels: '{question="shed"}', value: 1}

  - name: a command with no read-back pages only if it went to a broker
    interval: 10s
    input_series:
      - {series: 'qmesh_gateway_health{point="unconfirmed",instance="broker"}', values: 1}
      - {series: 'qmesh_gateway_health{point="bad_outputs",instance="broker"}', values: 1}
      - {series: 'qmesh_gateway_health{point="unconfirmed",instance="rtu"}', values: 1}
      - {series: 'qmesh_gateway_health{point="bad_outputs",instance="rtu"}', values: 0}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 0s
        exp_samples: [{labels: '{instance="broker"}', value: 1}]
