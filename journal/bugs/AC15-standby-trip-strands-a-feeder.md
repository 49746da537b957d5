# AC15: a second gateway's trip strands a feeder

State: open

Known issue (Dispatching): If a feeder's first gateway dies just before a step, its second gateway trips it, and only a close by hand brings it back.

Found by a model-run test of version 5, on real hosts.

- **How it shows.** The first gateway returns with no permit, so the restore names the feeder as failed to close.
- **Cause.** A `mesh.standby` gateway trips, but can neither close nor hand over its permit. The desk passes over such a feeder only once it knows that the first is silent.
- **Options.** A standby could send no trip for a step. The desk would replace the feeder after 10 s, but the manual promises that a second gateway trips. Or it could hand over its permit, which needs a new message. Neither was built.
- **Tests.** `TestFeederThatAStandbyTripsForAStepIsClosedAgain`, expected to fail.
