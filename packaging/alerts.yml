# Prometheus alert rules for a job named "qmesh". Any one host reports on all authorities and all hosts.
# The rules aggregate over the hosts that are scraped, so one cause pages once. Where they take the
# median, a job with three hosts is not misled by one that lies or is cut off.
groups:
  - name: qmesh
    interval: 10s
    rules:
      - alert: QmeshNoHostInView
        # Every other rule is silent without a host to ask, or with only hosts that are cut off from the rest.
        expr: absent(qmesh_ready == 1 unless on (instance) up == 0)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No scraped host answers and is able to vote, so all voting may have stopped"
          runbook: docs/runbook.md#no-host-is-in-view

      - alert: QmeshNoOpener
        expr: quantile by (authority) (0.5, qmesh_authority_openers) == 0 unless quantile by (authority) (0.5, qmesh_authority_spare_hosts) < 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "No host that may open a round of authority {{ $labels.authority }} is running, able to and in good standing"
          runbook: docs/runbook.md#an-authority-has-gone-quiet

      - alert: QmeshRoundsNotSaved
        # A rare failure is retried by its proposer. This fires on more than one round in twenty, on most hosts,
        # unless a lost quorum or opener has paged for them.
        expr: |
          quantile by (authority) (0.5,
            sum by (authority, instance) (increase(qmesh_rounds_total{result=~"failed|overdue"}[5m]))
            / (sum by (authority, instance) (increase(qmesh_rounds_total[5m])) > 0)
          ) > 0.05
          unless quantile by (authority) (0.5, qmesh_authority_spare_hosts) < 0
          unless quantile by (authority) (0.5, qmesh_authority_openers) == 0
          unless on (authority) max_over_time(ALERTS{alertname=~"QmeshNoQuorum|QmeshNoOpener", alertstate="firing"}[6m])
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Rounds of authority {{ $labels.authority }} are failing or overdue"
          runbook: docs/runbook.md#rounds-are-not-saved

      - alert: QmeshAuthorityQuiet
        expr: |
          quantile by (authority) (0.5, qmesh_authority_quiet) > 0
          unless quantile by (authority) (0.5, qmesh_authority_spare_hosts) < 0
          unless quantile by (authority) (0.5, qmesh_authority_openers) == 0
        labels: {severity: page}
        annotations:
          summary: "Authority {{ $labels.authority }} had regular rounds, and they have stopped"
          runbook: docs/runbook.md#an-authority-has-gone-quiet

      - alert: QmeshRoundsUndecided
        expr: |
          quantile by (authority) (0.5,
            sum by (authority, instance) (increase(qmesh_rounds_undecided_total[2m]))
            / (sum by (authority, instance) (increase(qmesh_rounds_total{result=~"saved|late"}[2m])) > 0)
          ) > 0.5
        labels: {severity: page}
        annotations:
          summary: "Most tallies of authority {{ $labels.authority }} have no winner"
          runbook: docs/runbook.md#rounds-are-undecided-or-agents-are-silent

      - alert: QmeshAgentsSilent
        expr: max by (authority) (qmesh_authority_silent_agents) > 0
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} agents of authority {{ $labels.authority }} have stopped voting"
          runbook: docs/runbook.md#rounds-are-undecided-or-agents-are-silent

      - alert: QmeshNoQuorum
        expr: quantile by (authority) (0.5, qmesh_authority_spare_hosts) < 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Authority {{ $labels.authority }} has too few voting hosts left to save a round"
          runbook: docs/runbook.md#rounds-are-not-saved

      - alert: QmeshNoVotesToSpare
        # A voter that keeps coming and going makes the spare unknown, which must not end the page.
        expr: >-
          quantile by (authority) (0.5, qmesh_authority_spare_hosts) == 0
          or (quantile by (authority) (0.5, last_over_time(qmesh_authority_spare_hosts[1d])) <= 0
          unless on (authority) qmesh_authority_spare_hosts) and on (authority) qmesh_authority_quiet
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Authority {{ $labels.authority }} cannot lose another voting host"
          runbook: docs/runbook.md#no-votes-to-spare

      - alert: QmeshHandoverWaits
        expr: quantile by (authority) (0.5, qmesh_authority_handover_waits) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The new electorate of authority {{ $labels.authority }} has not taken over, and the old one's orders may not be obeyed"
          runbook: docs/runbook.md#a-handover-waits

      - alert: QmeshTallyInConflict
        expr: min by (authority) (qmesh_authority_conflict_slot > 0)
        labels: {severity: page}
        annotations:
          summary: 'The tally in slot {{ $value | printf "%.0f" }} of authority {{ $labels.authority }} is void, or its id was saved twice'
          runbook: docs/runbook.md#a-tally-is-in-conflict

      - alert: QmeshHostQuarantined
        expr: max by (host) (qmesh_host_quarantined)
        labels: {severity: page}
        annotations:
          summary: "Host {{ $labels.host }} is proved to be compromised"
          runbook: docs/runbook.md#a-host-is-quarantined

      - alert: QmeshCulpritUnsettled
        expr: max(qmesh_hosts_unsettled) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} hosts vote under a new key, although an earlier one is proved guilty"
          runbook: docs/runbook.md#a-host-is-quarantined

      - alert: QmeshSuspectConfirmed
        # Either the suspect or its reporter is at fault. Avoiding the host turns this into QmeshSuspectLingers.
        expr: max by (host) (qmesh_suspect_level) == 3 unless on (host) qmesh_host_avoided
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Host {{ $labels.host }} is reported to drop, delay or flood. There is no proof"
          runbook: docs/runbook.md#a-host-is-suspect

      - alert: QmeshSuspectLingers
        # A suspicion ends ten minutes after the last mishap, so this takes new ones.
        expr: max by (host) (qmesh_suspect_level) == 2 or max by (host) (qmesh_suspect_level) == 3 and on (host) qmesh_host_avoided
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Traffic keeps coming to harm at host {{ $labels.host }}"
          runbook: docs/runbook.md#a-host-is-suspect

      - alert: QmeshHostAccusesMany
        expr: max by (host) (qmesh_accuser_alone) > 8
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Host {{ $labels.host }} reports {{ $value }} suspects that only such accusers name"
          runbook: docs/runbook.md#a-host-is-suspect

      - alert: QmeshTwin
        # The alarm stays on record, so only a new one fires.
        expr: min(qmesh_twin_alarm_age_seconds) < 3600 or max(qmesh_hosts{state="twin"}) > max(min_over_time(qmesh_hosts{state="twin"}[1h]))
        labels: {severity: page}
        annotations:
          summary: "Two processes have used one host's key"
          runbook: docs/runbook.md#a-twin-alarm

      - alert: QmeshHostsCannotVote
        expr: count(qmesh_ready == 0 or up{job="qmesh"} == 0) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} of the scraped hosts do not answer, or cannot vote"
          runbook: docs/runbook.md#a-host-cannot-vote

      - alert: QmeshMeshDamaged
        expr: max(sum by (instance) (qmesh_hosts{state=~"down|cut_off|cannot_vote"})) > 0 or max(qmesh_mesh_links_down) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Hosts or links are down, or hosts cannot vote"
          runbook: docs/runbook.md#hosts-or-links-are-down

      - alert: QmeshClockWrong
        expr: max(qmesh_hosts_with_fault{fault="clock"}) > 0 or max(qmesh_mesh_clocks_apart) > 0
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "The clocks of some hosts disagree with their neighbours' clocks"
          runbook: docs/runbook.md#a-host-cannot-vote

      - alert: QmeshOffRelease
        # Such a host is cut off from the switch on, so its neighbours report it too.
        expr: max(qmesh_hosts_with_fault{fault="release"}) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "Hosts lack the release that the manifest names, or have gone back from it"
          runbook: docs/runbook.md#a-host-is-not-on-the-manifests-release

      - alert: QmeshDiskStuck
        expr: max(qmesh_hosts_with_fault{fault="disk"}) > 0
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "The disks of {{ $value }} hosts are stuck, full or failing"
          runbook: docs/runbook.md#a-host-cannot-vote

      - alert: QmeshDiskFilling
        expr: max(qmesh_hosts_with_fault{fault="disk_space"}) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The disks of {{ $value }} hosts will be full within a week"
          runbook: docs/runbook.md#a-disk-is-filling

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
