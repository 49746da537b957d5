# QF5: a restored only voter trusts neighbours with old traces, and saves an id again

State: open

Found by a model-run test of the fix of [QA2](QA2-restored-only-voter-saves-an-id-again.md), on real hosts. Version 3 has it too.
The voter saves a tally while over half of its neighbours are down. It is then restored from a backup while the others and its standby are silent.

**Cause.** The neighbours that answer have a trace that its old disk holds.

**Why it has no fix.** The voter sees exactly what it sees after a plain restart with its standby down. To tell them apart it must either stop voting whenever over half of its
neighbours are down, or wait for every helper after each restart. Both stop an authority whose whole electorate is up, for an ordinary fault.

**Test.** `TestRestoredOnlyVoterSavesNoIDThatOnlyItsSilentStandbyHasHeardOf`, an expected failure.
