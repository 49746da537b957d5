# AC15: a second gateway's trip stranded a feeder

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** The first gateway died just before a step, and the second tripped. The first returned with no permit, so the restore named the feeder as failed to close.
- **Cause.** A standby can neither close nor hand over its permit. The desk passes over such a feeder, but only once it knows that the first is silent.
- **Fix.** A standby sends no trip for a step, so the desk takes another feeder. It still trips for an automatic shed and for one by hand, which have no other.
- **Rejected on paper.** To hand over the permit needs a new message, and leaves the feeder off for as long as the first is down.
- **Cost.** That feeder's share of the order comes after 10 s, and not after 2 s.
- **Tests.** `TestStandbyTripsForNoStepSinceNoneCouldCloseAgain`.
