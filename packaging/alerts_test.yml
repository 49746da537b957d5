rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a calm mesh with a rare failure and one host cut off raises only a ticket
    interval: 1m
    input_series:
      - {series: 'qmesh_rounds_total{authority="north",instance="a",result="saved"}', values: 0+30x30}
      - {series: 'qmesh_rounds_total{authority="north",instance="a",result="failed"}', values: 0x27 1 1 1}
      - {series: 'qmesh_rounds_total{authority="north",instance="b",result="saved"}', values: 0+30x30}
      - {series: 'qmesh_rounds_total{authority="north",instance="b",result="failed"}', values: 0x27 1 1 1}
      - {series: 'qmesh_rounds_total{authority="north",instance="c",result="overdue"}', values: 0+30x30}
      - {series: 'qmesh_round_deadline_share_bucket{authority="north",le="0.8"}', values: 0+30x30}
      - {series: 'qmesh_round_deadline_share_bucket{authority="north",le="1"}', values: 0+30x30}
      - {series: 'qmesh_round_deadline_share_bucket{authority="north",le="+Inf"}', values: 0+30x30}
      - {series: 'qmesh_authority_spare_hosts{authority="north",instance="a"}', values: 5x30}
      - {series: 'qmesh_hosts{instance="a",state="twin"}', values: 1x30}
      - {series: 'qmesh_hosts{instance="a",state="removed"}', values: 0x30}
      - {series: 'qmesh_manifest{instance="a"}', values: 3x30}
      - {series: 'qmesh_ready{instance="a"}', values: 1x30}
      - {series: 'qmesh_ready{instance="c"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="QmeshHostsCannotVote"}', value: 1}]

  - name: each cause fires once, however many hosts see it
    interval: 1m
    input_series:
      - {series: 'qmesh_rounds_total{authority="north",instance="a",result="failed"}', values: 0+30x30}
      - {series: 'qmesh_rounds_total{authority="north",instance="b",result="failed"}', values: 0+30x30}
      - {series: 'qmesh_round_deadline_share_bucket{authority="south",le="0.8"}', values: 0x30}
      - {series: 'qmesh_round_deadline_share_bucket{authority="south",le="1"}', values: 0+30x30}
      - {series: 'qmesh_round_deadline_share_bucket{authority="south",le="+Inf"}', values: 0+30x30}
      - {series: 'qmesh_authority_spare_hosts{authority="east",instance="a"}', values: -1x30}
      - {series: 'qmesh_authority_spare_hosts{authority="east",instance="b"}', values: 0x30}
      - {series: 'qmesh_authority_spare_hosts{authority="west",instance="a"}', values: 0x30}
      - {series: 'qmesh_authority_spare_hosts{authority="west",instance="b"}', values: 0x30}
      - {series: 'qmesh_host_quarantined{instance="a",host="mill"}', values: 1x30}
      - {series: 'qmesh_host_quarantined{instance="b",host="mill"}', values: 1x30}
      - {series: 'qmesh_hosts{instance="a",state="twin"}', values: 0x25 1x5}
      - {series: 'qmesh_hosts{instance="b",state="twin"}', values: 0x25 1x5}
      - {series: 'qmesh_manifest{instance="a"}', values: 3x30}
      - {series: 'qmesh_manifest{instance="b"}', values: 2x30}
      - {series: 'up{job="qmesh",instance="c"}', values: 0x30}
      - {series: 'qmesh_ready{instance="a"}', values: 1x30}
      - {series: 'qmesh_ready{instance="d"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="QmeshRoundsNotSaved"}', value: 1}
          - {labels: '{alertname="QmeshNoVotesToSpare"}', value: 1}
          - {labels: '{alertname="QmeshNoQuorum"}', value: 1}
          - {labels: '{alertname="QmeshHostQuarantined"}', value: 1}
          - {labels: '{alertname="QmeshTwin"}', value: 1}
          - {labels: '{alertname="QmeshHostsCannotVote"}', value: 1}
          - {labels: '{alertname="QmeshRoundsNearDeadline"}', value: 1}
          - {labels: '{alertname="QmeshManifestLag"}', value: 1}

  - name: a spare that was 0 and is now unknown still pages
    interval: 10s
    input_series:
      - {series: 'qmesh_ready{instance="a"}', values: 1x90}
      - {series: 'qmesh_authority_spare_hosts{authority="north",instance="a"}', values: 0 0 stale}
      - {series: 'qmesh_authority_quiet{authority="north",instance="a"}', values: 0x90}
      - {series: 'qmesh_authority_spare_hosts{authority="south",instance="a"}', values: 2 2 stale}
      - {series: 'qmesh_authority_quiet{authority="south",instance="a"}', values: 0x90}
      - {series: 'qmesh_authority_spare_hosts{authority="retired",instance="a"}', values: 0 0 stale}
    promql_expr_test:
      - expr: count by (authority) (ALERTS{alertstate="firing",alertname="QmeshNoVotesToSpare"})
        eval_time: 10m
        exp_samples:
          - {labels: '{authority="north"}', value: 1}

  - name: a lost quorum pages once, also while its failed rounds are still in the window
    interval: 10s
    input_series:
      - {series: 'qmesh_ready{instance="a"}', values: 1x90}
      - {series: 'qmesh_authority_spare_hosts{authority="north",instance="a"}', values: 2x10 -1x20 2x58}
      - {series: 'qmesh_authority_quiet{authority="north",instance="a"}', values: 0x14 1x16 0x58}
      - {series: 'qmesh_rounds_total{authority="north",instance="a",result="overdue"}', values: 0x9 5+5x21 110x58}
      - {series: 'qmesh_rounds_total{authority="north",instance="a",result="saved"}', values: 0+5x9 45x21 50+5x58}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[15m]))
        eval_time: 15m
        exp_samples: [{labels: '{alertname="QmeshNoQuorum"}', value: 1}]

  - name: a second quarantine is an alert of its own
    interval: 1m
    input_series:
      - {series: 'qmesh_host_quarantined{instance="a",host="mill"}', values: 1x30}
      - {series: 'qmesh_host_quarantined{instance="a",host="ridge"}', values: _x20 1x10}
    promql_expr_test:
      - expr: count by (host) (ALERTS{alertname="QmeshHostQuarantined",alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{host="mill"}', value: 1}, {labels: '{host="ridge"}', value: 1}]

  - name: a mesh that dies whole pages within a minute, and a restart of the one scraped host does not
    interval: 10s
    input_series:
      - {series: 'up{job="qmesh",instance="a"}', values: 1 1 0 0 1 1 1 1 1 1 0x12}
      - {series: 'qmesh_ready{instance="a"}', values: 1 1 stale _ 1 1 1 1 1 1 stale}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[90s])', eval_time: 90s, exp_samples: []}
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 140s
        exp_samples: [{labels: '{alertname="QmeshNoHostInView",severity="page"}', value: 1}]

  - name: an authority without a host pages once, whether or not its rounds were regular
    interval: 1m
    input_series:
      - {series: 'qmesh_ready{instance="a"}', values: 1x5}
      - {series: 'qmesh_authority_openers{authority="north",instance="a"}', values: 0x5}
      - {series: 'qmesh_authority_quiet{authority="north",instance="a"}', values: 1x5}
      - {series: 'qmesh_authority_openers{authority="seldom",instance="a"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="QmeshNoOpener"}', value: 2}]

  - name: one host that holds a proof against a rotated key pages
    interval: 1m
    input_series:
      - {series: 'qmesh_ready{instance="a"}', values: 1x5}
      - {series: 'qmesh_hosts_unsettled{instance="a"}', values: 1x5}
      - {series: 'qmesh_hosts_unsettled{instance="b"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="QmeshCulpritUnsettled",severity="page"}', value: 1}]

  - name: one host that holds a voided tally pages, and names its slot
    interval: 1m
    input_series:
      - {series: 'qmesh_authority_conflict_slot{authority="north",instance="a"}', values: 899704512x5}
    alert_rule_test:
      - alertname: QmeshTallyInConflict
        eval_time: 1m
        exp_alerts:
          - exp_labels: {authority: north, severity: page}
            exp_annotations:
              summary: The tally in slot 899704512 of authority north is void, or its id was saved twice
              runbook: docs/runbook.md#a-tally-is-in-conflict

  - name: a twin alarm from before the first sample pages for an hour
    interval: 1m
    input_series:
      - {series: 'qmesh_hosts{instance="a",state="twin"}', values: 1x70}
      - {series: 'qmesh_twin_alarm_age_seconds{instance="a"}', values: 30+60x70}
    promql_expr_test:
      - expr: count(ALERTS{alertname="QmeshTwin"})
        eval_time: 2m
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="QmeshTwin"})
        eval_time: 65m
        exp_samples: []

  - name: only a confirmed suspect that is not yet avoided pages, and only a suspicion that is renewed opens a ticket
    interval: 1m
    input_series:
      - {series: 'qmesh_ready{instance="a"}', values: 1x30}
      - {series: 'qmesh_suspect_level{instance="a",host="dropper"}', values: 3x30}
      - {series: 'qmesh_suspect_level{instance="b",host="dropper"}', values: 3x30}
      - {series: 'qmesh_suspect_level{instance="a",host="avoided"}', values: 3x30}
      - {series: 'qmesh_host_avoided{instance="a",host="avoided"}', values: 1x30}
      - {series: 'qmesh_suspect_level{instance="a",host="sly"}', values: 2x30}
      - {series: 'qmesh_suspect_level{instance="a",host="stalled"}', values: 0x19 2x10}
      - {series: 'qmesh_suspect_level{instance="a",host="unlucky"}', values: 1x30}
      - {series: 'qmesh_accuser_alone{instance="a",host="liar"}', values: 30x30}
      - {series: 'qmesh_accuser_alone{instance="a",host="witness"}', values: 2x30}
    promql_expr_test:
      - expr: count by (alertname, host) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="QmeshSuspectConfirmed",host="dropper"}', value: 1}
          - {labels: '{alertname="QmeshSuspectLingers",host="avoided"}', value: 1}
          - {labels: '{alertname="QmeshSuspectLingers",host="sly"}', value: 1}
          - {labels: '{alertname="QmeshHostAccusesMany",host="liar"}', value: 1}
