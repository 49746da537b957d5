# FR12: a round in 1970 stopped pruning, and one saved years ago hung `archive` and `decisions`

State: fixed

Found by a model-run test of clocks. A host that started in 1970 opened a slot that nobody could close. When all clocks went back 1,024 weeks, a round was saved there, and the tools walked 310 million slots.

**Cause.** A host opened and followed rounds at a time before its authority existed. The tools asked about every slot from the oldest outcome on.

**Fix.** A host whose clock is long before the authority's first manifest opens and follows nothing. For such rounds that earlier releases saved, the tools begin at that manifest's date, and take
the older outcomes from the host's store. The archive keeps each in a file of its own.
The case then still failed at times: the steady clock stood still while the wall clock was years behind, so the slots of those seconds turned empty only as long afterwards. It now runs on under a reading that is before the manifest's date.
That was not enough: the step makes a host begin a new incarnation, which read a steady clock that was stored up to 10 s before, and noticed the correction only at its next tick. A host now stores that clock at the first event after a step.

**Tests.** `TestHostWhoseClockIsBeforeTheFirstManifestOpensNothing`, `TestArchiveAndDecisionsDoNotWalkTheYearsBeforeTheNetwork`, `TestSlotsOfAStepOfAllClocksIntoThePastAreSoonEmpty`.

**Cost.** On a host that does not hold such a round, `decisions` names those years, and exits with 1. Each batch of events reads the clocks once more.
