rule_files: [dispatch-alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 20s
    input_series:
      - {series: 'qmesh_dispatch_ordered_megawatts{authority="north"}', values: 40x9}
      - {series: 'qmesh_dispatch_off_megawatts{authority="north"}', values: 0 41 41 26.5x6}
      - {series: 'qmesh_dispatch_lapsed{authority="north"}', values: 0x5 1x3}
      - {series: 'qmesh_dispatch_feeder_trouble{authority="north", feeder="Mill 1", trouble="too_long", instance="a"}', values: 1x9}
      - {series: 'qmesh_dispatch_feeder_trouble{authority="north", feeder="Mill 1", trouble="too_long", instance="b"}', values: 1x9}
      - {series: 'qmesh_dispatch_feeder_trouble{authority="north", feeder="Mill 2", trouble="silent"}', values: 1x9}
      - {series: 'qmesh_dispatch_unsure{authority="north", instance="a"}', values: 1x9}
      - {series: 'qmesh_dispatch_gateway_differs{authority="north", gateway="mill", instance="a"}', values: 1x9}
      - {series: 'qmesh_dispatch_excess_megawatts{authority="north", instance="a"}', values: 0 12x8}
      - {series: 'qmesh_dispatch_stalled{authority="north", instance="a"}', values: 1x9}
      - {series: 'qmesh_dispatch_stalled{authority="north", instance="b"}', values: 0x2 1x6}
    alert_rule_test:
      - {eval_time: 40s, alertname: QmeshShedExceedsOrder}
      - eval_time: 60s
        alertname: QmeshShedExceedsOrder
        exp_alerts:
          - exp_labels: {severity: page, authority: north}
            exp_annotations: {summary: 12 MW more than is ordered stay off in north, runbook: "docs/dispatch.md#when-something-fails"}
      - {eval_time: 40s, alertname: QmeshOrderStalled}
      - eval_time: 60s
        alertname: QmeshOrderStalled
        exp_alerts:
          - exp_labels: {severity: page, authority: north}
            exp_annotations: {summary: No host is carrying on the order in north, runbook: "docs/dispatch.md#when-something-fails"}
      - {eval_time: 40s, alertname: QmeshGatewayDiffersFromTable}
      - eval_time: 70s
        alertname: QmeshGatewayDiffersFromTable
        exp_alerts:
          - exp_labels: {severity: page, authority: north, gateway: mill}
            exp_annotations: {summary: The file of gateway mill differs from the feeder table of north, runbook: "docs/dispatch.md#when-something-fails"}
      - {eval_time: 40s, alertname: QmeshDispatcherCutOff}
      - eval_time: 70s
        alertname: QmeshDispatcherCutOff
        exp_alerts:
          - exp_labels: {severity: page, authority: north, instance: a}
            exp_annotations: {summary: a cannot tell what is ordered in north, runbook: "docs/dispatch.md#when-something-fails"}
      - {eval_time: 50s, alertname: QmeshShedFallsShort}
      - {eval_time: 50s, alertname: QmeshOrderLapsed}
      - {eval_time: 70s, alertname: QmeshFeederSilent}
      - eval_time: 10s
        alertname: QmeshFeederFailed
        exp_alerts:
          - exp_labels: {severity: page, authority: north, feeder: Mill 1, trouble: too_long}
            exp_annotations: {summary: "Feeder Mill 1 in north: too_long", runbook: "docs/dispatch.md#when-something-fails"}
      - eval_time: 100s
        alertname: QmeshShedFallsShort
        exp_alerts:
          - exp_labels: {severity: page, authority: north}
            exp_annotations: {summary: 13.5 MW of the order in north are not off, runbook: "docs/dispatch.md#when-something-fails"}
      - eval_time: 100s
        alertname: QmeshFeederSilent
        exp_alerts:
          - exp_labels: {severity: page, authority: north, feeder: Mill 2}
            exp_annotations: {summary: No gateway says where feeder Mill 2 in north stands, runbook: "docs/dispatch.md#when-something-fails"}
      - eval_time: 130s
        alertname: QmeshOrderLapsed
        exp_alerts:
          - exp_labels: {severity: page, authority: north}
            exp_annotations: {summary: "The order in north has lapsed, and its feeders stay as they are", runbook: "docs/dispatch.md#with-no-quorum"}

  - name: a stand-down is a ticket, and the order that it has ended pages after the resume
    interval: 10s
    input_series:
      - {series: 'qmesh_dispatch_stands_down{authority="north",dispatcher="day"}', values: 1x9 stale}
      - {series: 'qmesh_dispatch_halted{authority="north"}', values: 1x20}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 80s
        exp_samples: [{labels: 'ALERTS{alertname="QmeshStandsDown",alertstate="firing",authority="north",dispatcher="day",severity="ticket"}', value: 1}]
      - expr: ALERTS{alertstate="firing"}
        eval_time: 180s
        exp_samples: [{labels: 'ALERTS{alertname="QmeshOrderHalted",alertstate="firing",authority="north",severity="page"}', value: 1}]
