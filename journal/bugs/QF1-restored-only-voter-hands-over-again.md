# QF1: a restored only voter handed over to itself again, and saved an id twice

State: fixed

Found by a model-run test of the fixes to history, on real hosts. Its backup was from before the manifest that named its standby. Version 3 refused the id.

**Cause.** It waited only for the helpers of the newest term that its disk knew to have begun. Being both quorums, it then gave the next term a second start.

**Fix.** It waits for the helpers of the later terms too, before it votes or hands over. Its neighbours give it the first start ([QZ2](QZ2-only-voter-loses-its-terms-start.md)).

**Test.** `TestOnlyVoterThatIsRestoredFromBeforeItsStandbyWasNamedWaitsForIt`.

**Cost.** That of [QA2](QA2-restored-only-voter-saves-an-id-again.md), for a helper that a waiting term names.
