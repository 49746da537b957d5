# FO5: two causes did not page, and one paged three times

State: fixed

Found by a model-run test with a real Prometheus. Nothing paged for an only opener with a read-only disk, or for a second quarantine. A lost quorum fired three alerts.

**Fix.** An opener counts only if it reports no fault of its disk, clock or start. The quarantine's alert has the host as a label. The rules for unsaved rounds, quiet and no spare give way to those for no quorum and no opener, the first also for as long as its window holds that outage.

**Tests.** `packaging/alerts_test.yml`, `TestVotingHasStoppedIfTheOnlyOpenerCannotWrite`.

**Cost.** Unsaved rounds page 15 s later, so that a lost quorum is known first.
