# QF5: a restored only voter trusted neighbours with old traces, and saved an id again

State: fixed

Found by a model-run test of the fix of [QA2](QA2-restored-only-voter-saves-an-id-again.md), on real hosts. Version 3 has it too.
The voter saves a tally while over half of its neighbours are down. It is then restored from a backup while the others and its standby are silent.

**Cause.** It went by over half of its neighbours. Those that answer have a trace that its old disk holds.

**Fix.** While a helper is silent, it waits for every neighbour that is no helper. The tally left through one of them, which as a rule has its trace.

**Test.** `TestRestoredOnlyVoterWaitsForTheNeighbourThatWasUpWhenItLastSaved`. Its first form cut the standby's power one slot after the tally, before the standby had synced it.
No disk then held the tally, and its slot stayed `overdue`, as in [KW9](KW9-only-voter-fails-a-saved-slot.md).

**Cost.** After a restart it does not vote while a helper and any other neighbour are both out of reach. `status` names them.

**What was left in version 4.** The only neighbours that were up when it saved are helpers, and those are silent at the restore.
`TestRestoredOnlyVoterSavesNoIDThatOnlyItsSilentStandbyHasHeardOf` shows it.
A later model-run test showed three more ways on real hosts, each with the helpers silent. The one neighbour that relayed the tally has a new disk, or has been revoked, or had only just come back and never got the trace.
`TestRestoredOnlyVoterSavesNoIDWhoseOnlyTraceWentWithANeighboursDisk` shows the first. Only the rule of the failed attempt, applied to every helper, would close them all.

**Failed attempt.** Waiting for all neighbours, helpers too, made that test pass. But the voter sees exactly what it sees after a plain restart with its standby down, so that restart waited too.
`TestRestoredOnlyVoterWaitsForItsStandby` and `TestOnlyVoterBeginsWithoutItsHelperButWaitsForItWithASecondDisk` failed: one dead standby stopped an authority whose whole electorate was up. No rule keeps both promises there.

**Fix of the rest.** It waits for every helper, and [dated ids](../referees.md) go on meanwhile. The rule about neighbours that may have relayed is deleted.
