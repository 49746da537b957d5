# Prometheus alert rules for orders to shed load. Scrape the host of every dispatcher: each has the whole result.
groups:
  - name: qmesh-dispatch
    interval: 10s
    rules:
      - alert: QmeshShedFallsShort
        # Making up for a silent gateway takes about 15 s.
        expr: qmesh_dispatch_ordered_megawatts - qmesh_dispatch_off_megawatts > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} MW of the order in {{ $labels.authority }} are not off"
          runbook: docs/dispatch.md#when-something-fails

      - alert: QmeshShedExceedsOrder
        expr: max by (authority) (qmesh_dispatch_excess_megawatts) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} MW more than is ordered stay off in {{ $labels.authority }}"
          runbook: docs/dispatch.md#when-something-fails

      - alert: QmeshOrderStalled
        # A host that is cut off sees no steps, though another may be leading.
        expr: min by (authority) (qmesh_dispatch_stalled) > 0
        labels: {severity: page}
        annotations:
          summary: "No host is carrying on the order in {{ $labels.authority }}"
          runbook: docs/dispatch.md#when-something-fails

      - alert: QmeshFeederFailed
        expr: max by (authority, feeder, trouble) (qmesh_dispatch_feeder_trouble{trouble!="silent"})
        labels: {severity: page}
        annotations:
          summary: "Feeder {{ $labels.feeder }} in {{ $labels.authority }}: {{ $labels.trouble }}"
          runbook: docs/dispatch.md#when-something-fails

      - alert: QmeshFeederSilent
        # A host that has just started waits up to a minute for reports.
        expr: max by (authority, feeder) (qmesh_dispatch_feeder_trouble{trouble="silent"})
        for: 90s
        labels: {severity: page}
        annotations:
          summary: "No gateway says where feeder {{ $labels.feeder }} in {{ $labels.authority }} stands"
          runbook: docs/dispatch.md#when-something-fails

      - alert: QmeshGatewayDiffersFromTable
        # A new table reaches the hosts some time before the gateways' files do.
        expr: max by (authority, gateway) (qmesh_dispatch_gateway_differs)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The file of gateway {{ $labels.gateway }} differs from the feeder table of {{ $labels.authority }}"
          runbook: docs/dispatch.md#when-something-fails

      - alert: QmeshOrderLapsed
        expr: max by (authority) (qmesh_dispatch_lapsed) > 0
        labels: {severity: page}
        annotations:
          summary: "The order in {{ $labels.authority }} has lapsed, and its feeders stay as they are"
          runbook: docs/dispatch.md#with-no-quorum

      - alert: QmeshDispatcherCutOff
        expr: qmesh_dispatch_unsure > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot tell what is ordered in {{ $labels.authority }}"
          runbook: docs/dispatch.md#when-something-fails

      - alert: QmeshStandsDown
        expr: max by (authority, dispatcher) (qmesh_dispatch_stands_down)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.dispatcher }} has stood {{ $labels.authority }} down, so nothing is closed"
          runbook: docs/dispatch.md#stand-down

      - alert: QmeshOrderHalted
        expr: max by (authority) (qmesh_dispatch_halted) > 0 unless max by (authority) (qmesh_dispatch_stands_down)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.authority }} has resumed, and its feeders stay off until somebody orders or restores"
          runbook: docs/dispatch.md#stand-down
