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

      - alert: QmeshGatewayGetsNoOrders
        expr: up{job="qmesh-gateway"} == 0 or max without (point) (qmesh_gateway_health{point="host_up"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} is down, or has lost its host, or cannot trust its manifests"
          runbook: docs/gateway.md#alarms

      - alert: QmeshGatewayObeysAnOldElectorate
        expr: max without (point) (qmesh_gateway_health{point="handover_waits"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} has not seen a new electorate take over. If `qmesh status` elsewhere shows no handover, its host is hiding one"
          runbook: docs/gateway.md#health
