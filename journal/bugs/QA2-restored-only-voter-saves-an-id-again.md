# QA2: a restored only voter voted without its standby

State: fixed

Found by a model-run test of handovers, on real hosts. It saved an id again that the standby held.

**Cause.** A host with an intact disk votes at once, on the strength of the other voters. An only voter has none.

**Fix.** With helpers, it first hears the traces of over half of its neighbours. If they are silent, or show a tally of the last day that its disk has lacked, it waits for the helpers.

**Test.** `TestRestoredOnlyVoterWaitsForItsStandby`.

**Cost.** After a restart it does not vote while a helper and half of its neighbours are all out of reach. [QF5](QF5-restored-only-voter-trusts-old-traces.md) has a stricter rule.

Since [dated ids](../referees.md), it always waits for its helpers, and only for ids that they may hold.
