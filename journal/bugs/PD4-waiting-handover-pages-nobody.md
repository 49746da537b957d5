# PD4: without a gateway, a handover that waited paged nobody

State: fixed

Found by a model's reading of the alerts. Only gateways reported the wait, so a network of plain actuators could lose its orders with no page.

**Fix.** Every host exports `qmesh_authority_handover_waits`, and `QmeshHandoverWaits` pages after two minutes. A host outside the electorate asks a voter when it is scraped.

**Tests.** `TestHostOutsideAnElectorateTellsWhetherItsHandoverWaits`, and `.ci/check-alerts` in a real Prometheus.

**Cost.** A move whose new voters copy for over two minutes pages too.
