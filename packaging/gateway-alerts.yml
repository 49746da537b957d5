# Prometheus alert rules for gateways, scraped in a job named "qmesh-gateway". Each gateway speaks only for its own outputs, so scrape them all.
groups:
  - name: qmesh-gateway
    # A conflict may be shown for only 30 s, and by default rules are evaluated once a minute.
    interval: 10s
    rules:
      - alert: QmeshOrderNotInEffect
        # It has no wait: a breaker that is not where it was ordered cannot wait, and a conflict is over when its orders expire.
        expr: qmesh_gateway_output_alarms{alarm=~"missed|mismatched|conflicting|held_back"} > 0
        labels: {severity: page}
        annotations:
          summary: "Order {{ $labels.order }} is {{ $labels.alarm }} at {{ $labels.at }} of {{ $labels.device }}, on {{ $labels.instance }}"
          runbook: docs/gateway.md#alarms

      - alert: QmeshOrderMayBeLostAtABroker
        # It counts an unconfirmed output only if that is behind a broker, whose answer says nothing of the device.
        expr: >-
          max without (point) (qmesh_gateway_health{point="bad_outputs"}) > 0
          and max without (point) (qmesh_gateway_health{point="unconfirmed"}) > 0
          unless max without (point) (qmesh_gateway_health{point=~"missed|mismatched|conflicting|held_back|bad_links"}) > 0
        labels: {severity: page}
        annotations:
          summary: "A broker has taken a command of {{ $labels.instance }}, and nothing shows that its device has"
          runbook: docs/gateway.md#alarms

      - alert: QmeshGatewayIsNotFit
        expr: qmesh_gateway_health{point=~"bad_links|bad_points|bad_disk|bad_clock|unsure"} > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} has {{ $labels.point }}, so it may fail the next order. Its log names the cause"
          runbook: docs/gateway.md#health

      - alert: QmeshGatewaysDisagree
        expr: count by (network, authority, question) (count by (network, authority, question, terms) (qmesh_gateway_question)) > 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The gateways of {{ $labels.authority }} differ in the options or validity of {{ $labels.question }}. The metric qmesh_gateway_question shows which"
          runbook: docs/gateway.md#health

      - alert: QmeshGatewayDiffersFromTheFeederTable
        expr: max without (point) (qmesh_gateway_health{point="differs"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The file of {{ $labels.instance }} differs from the signed feeder table, so it may refuse the next order. Its log names each key"
          runbook: docs/gateway.md#health

      - alert: QmeshGatewayNeedsSettings
        expr: max without (point) (qmesh_gateway_health{point="needs_settings"}) > 0
        labels: {severity: page}
        annotations:
          summary: "The file of {{ $labels.instance }} lacks a key, without which some switching is held back. Run `qmesh-gateway check`"
          runbook: docs/gateway.md#what-guards-a-close

      - alert: QmeshGatewayGetsNoOrders
        expr: up{job="qmesh-gateway"} == 0 or max without (point) (qmesh_gateway_health{point="host_up"}) == 0 or max without (point) (qmesh_gateway_health{point="blind"}) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} is down, or has lost its host, or cannot trust its manifests, or cannot read orders. Its log says which"
          runbook: docs/gateway.md#alarms

      - alert: QmeshGatewayObeysAnOldElectorate
        expr: max without (point) (qmesh_gateway_health{point="handover_waits"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} has not seen a new electorate take over. If `qmesh status` elsewhere shows no handover, its host is hiding one"
          runbook: docs/gateway.md#health
