# KN9: the mesh stays down after an attack on slow hosts has ended

State: partly fixed

Known issue (Voting): Where hubs are full even when calm, rounds can go on being lost for several periods after an attack has ended.

Found by a model-run reading of the journal and the code, in [peaks](../peaks.md#not-mended-an-attack-that-the-hosts-cannot-carry), and by model-run tests of 800 slow hosts (IL1).

- **How it showed.** Hosts that had saved 40 of 40 rounds a period saved 13 to 19 long after the attack. In another run they came back to 35, and then fell to 0.
- **Cause.** Detours, floods, closers' lists and the budget's refusals each outlasted the attack, and fed each other.
- **Fix and cost.** See [soundings](../soundings.md).
- **Tests.** `TestMeshThatAnAttackHasOverloadedSavesFourFifthsOfItsRoundsFromTheThirdPeriodAfterIt`, `TestOverloadedOpenerHasNoBallotFloodedThatWasOnlyLate`, `TestClosersThatHearNoQuorumInManyAuthoritiesSendFewLists`, and those of `gather/sounding_test.go`.
- **What is left.** Some played seeds still lose up to half of their rounds from the third period to the sixth. `TestMeshWhoseHubsAreFullEvenWhenCalmLosesNoRoundFromThenOn` is an expected failure.
