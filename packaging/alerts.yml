# Prometheus alert rules for a job named "qmesh". Every host sees the same proof, and hundreds see
# the same round fail, so these rules aggregate over hosts: one cause pages once.
groups:
  - name: qmesh
    rules:
      - alert: QmeshRoundsNotSaved
        # A rare failure is retried by its proposer. This fires on more than one round in twenty, for most voters.
        expr: |
          quantile by (authority) (0.5,
            sum by (authority, instance) (increase(qmesh_rounds_total{result=~"failed|overdue"}[5m]))
            / (sum by (authority, instance) (increase(qmesh_rounds_total[5m])) > 0)
          ) > 0.05
        labels: {severity: page}
        annotations:
          summary: "Rounds of authority {{ $labels.authority }} are failing or overdue"
          runbook: docs/runbook.md#rounds-are-not-saved

      - alert: QmeshNoVotesToSpare
        expr: min by (authority) (qmesh_authority_spare_hosts) <= 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Authority {{ $labels.authority }} cannot lose another voting host"
          runbook: docs/runbook.md#no-votes-to-spare

      - alert: QmeshHostQuarantined
        expr: max(sum by (instance) (qmesh_hosts{state=~"removed|confined"})) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} hosts are proved to be compromised"
          runbook: docs/runbook.md#a-host-is-quarantined

      - alert: QmeshTwin
        # The alarm stays on record, so only a new one fires.
        expr: max(qmesh_hosts{state="twin"}) > max(min_over_time(qmesh_hosts{state="twin"}[1h]))
        labels: {severity: page}
        annotations:
          summary: "Two processes have used one host's key"
          runbook: docs/runbook.md#a-twin-alarm

      - alert: QmeshHostsCannotVote
        expr: count(qmesh_ready == 0 or up{job="qmesh"} == 0) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} hosts are down or cannot vote"
          runbook: docs/runbook.md#a-host-cannot-vote

      - alert: QmeshRoundsNearDeadline
        expr: histogram_quantile(0.9, sum by (authority, le) (rate(qmesh_round_deadline_share_bucket[10m]))) > 0.9
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Rounds of authority {{ $labels.authority }} have little slack"
          runbook: docs/runbook.md#rounds-are-near-their-deadline

      - alert: QmeshManifestLag
        expr: max(qmesh_manifest) > min(qmesh_manifest)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Some hosts lack the newest manifest"
          runbook: docs/runbook.md#hosts-lack-the-newest-manifest
