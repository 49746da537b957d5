# The known faults of version 6, checked again

A model-run tester who wrote none of the fixes ran each fault's script against version 7, and every test that its bug file names. Each ran once, and each test passed, but for the expected failures of KW4, KS4 and JS1. That of JS1 was fixed later.
Whether a test fails without its fix was not tried again.

Four scripts, marked \*, first could not run: `check` now refuses a question that lacks `local`. They ran with `local = false`, and no other change.

| Bug | Its script, or its steps on real hosts | One of its tests |
| --- | --- | --- |
| BS4 | none | `TestCoilThatTripsAndClosesIsLeftAloneAndTheRestIsShed` |
| GW6 | none | `TestNoRestoreFollowsACloseAndAnOpeningBetweenTwoPollsIfTheFileNamesNoCounter` |
| K6 | none | `TestGatewayWithNoMeterOfTheGridClosesForNoStepUnlessItReliesOnTheVoters` |
| K5 | none | `TestCopyOfAFileOnAnotherMachineSendsNoSecondClose` |
| KS3 | none | `TestVoterEndorsesOnlyATallyThatStandsWithoutItsCulprits` |
| OV1 | none | `TestRetryNeverFollowsALaterProposalUnlessItsCallerWasTold` |
| K10; a limit stays | none | `TestRealVotersExposeAHostThatHidesAnOrderThoughOneIsDead` |
| KW4; a limit stays | 100 orders through 23 kills: 17 were missed, and each was told | `TestNoOrderExpiresInSilence` |
| TO1 | none | `TestCheatThatWasRotatedByHandHasNoVoteAfterAForcedHandover` |
| EY1 | none | `TestFeederThatACrewOpensWhileItsTripWaitsIsNoPartOfTheOrder` |
| ES5 | none | `TestDeskThatWasDownCountsNoCrewsFeederThatWasReleasedForTheVoters` |
| K9 | none | `TestThiefWhoseClosesAreBlockedOpensNoMoreThanItsLimit` |
| KS4; a limit stays | none | `TestHostThatKnowsOfItsRestoreAwaitsEveryNeighbour` |
| XV2; a limit stays | none | `TestAgentsThatHaveNeverListenedNeedAttention` |
| JM1 | Seed 91086660 passes, but is another run in this build | `TestStoredGapHoldsUpNoMessageWithinAHostThatHearsNobody` |
| JF1 | \* 100 of 100 relays in 3 s | `TestLargeDistantSiteTakesEveryCommandOfAnOrderJustAfterALogin` |
| JF2 | \* 120 of 120 in 1 s, on one connection | the same |
| JF3; a limit stays | \* No host restarted | `TestClockThatIsSetIsNoSignOfASnapshot` |
| JF4 | \* No spoke restarted | `TestSlowGreetingNeitherFeignsNorHidesASnapshot` |
| JF5 | The id with no date won | `TestDeletedVoucherIsWrittenAgainOrItsLossIsReported` |
| JS1 | **It could not run:** `plan` now refuses its 512 kbit/s. No higher rate was tried here | `TestBacklogDrainsOnIdleLinksWhileRoundsGoOnFailing` |
| JS2 | All five hosts got the manifest | `TestPublishedRotationSpreadsThoughItsHostLosesItsLinksAsItTakesIt` |
| JS3 | 159 MiB | `TestStrangersUnfinishedGreetingsHoldLittleMemoryAndKeepNoNewcomerOut` |
| JS4 | Only JSON | `TestLogIsJSONEvenWhenTheHTTPServerComplains` |
| JU1 | Status 1, with the breaker's name | `TestOrderByHandNamesAStuckBreakerThatIsNotInTheTable` |
| JU2 | Right at once | `TestDispatchersHostGoesOnReadingReportsDuringAnOrderByHand` |
| JC2 | No doubt in 30 looks at `status`, while 31 of 31 rounds were saved | `TestVotingIsNotDoubtedBecauseAVoterLiesBehindAConfinedHost` |
| JC5 | **It still said "able to vote",** since its neighbour gave it the outcomes. After a second fix it says "not able" within 65 s | `TestAHostBehindADropperSaysThatItHearsNothing` |
| JC6 | `feeders` kept two stuck feeders through a later order | `TestConsoleKeepsAStuckFeederAfterTheRestore` |
| JC7 | none | `TestFoldsOfFeedersAddUpToWhatIsOff` |
| JC8 | none | `TestHostsWhoseAgentsDoNotRunAreMarked` |
| JX1 | With one host down and one confined, `plan` and `draft` said DOWN, and no round was then saved. With no host, `plan` said what it assumes | `TestPlanCountsWhatIsDownAndQuarantined` |
| JX2 | none | `TestOnlyAColumnOfNotesIsPassedOverInSilence` |
| JX3 | none | `TestRemarkBesideAUnitGivesTheSameTableOrIsNamedAsTheCause` |
| JX4 | Repeated: see below | `TestRoundThatOpensAsTheMachineStallsIsNotPrunedWithoutAnOutcome` |
| JX5 | In a play of `slow-mixed` every voter was told, the last after 1.2 s at p99. `slow-regions` was not run | `TestVoterOfManyAuthoritiesBehindASlowLinkGetsEachOutcomeInTime` |

That play missed its goals of speed, and 1 of its 480 rounds was 123 ms late.

**JX4 on real hosts.** Six hosts had ten authorities and two archivers, and kept rounds for 5 s. Three times the opener's disk was frozen, ten motions were put, and all processes were stopped for 4 s. A fourth time only the processes were.
Version 6 then had no failed round at its archiver: those slots read `archived`. Version 7 had 31. No follower ran.

| Also | Result |
| --- | --- |
| 500 relays behind mosquitto at 600 ms, after a reset, and a restart of the broker or the gateway | All open after 18 to 19 s |
| 100 breakers over DNP3 or Modbus at 600 ms, on a fake clock | `TestEachBreakerOfALargeSiteOnASlowLineIsTrippedOnceInALastingSag` passes. [It takes minutes](large-sites.md) |
| The store's second writer | `TestPowerCutAtAnyStepOfACommitWithoutAMapLosesNoSyncedRow` and `TestNoFlippedBitHidesARowThatWasWrittenWithoutAMap` pass |

## The last check

Another model-run tester ran all scripts of versions 5 and 6 against the finished build, on four busy cores.

**Version 6: 11 of 11 pass.** The field scripts had `local = false`. JS1 ran at 544 kbit/s, and saved 160 of 160 rounds after the split.
The 38 tests above pass, and 500 relays behind mosquitto were open after 18 to 19 s in each of the three cases. No fix was taken out to see its test fail.

**Version 5: 184 of 189 pass, none shows its bug, and five can no longer run.**

| Cases | What happened |
| --- | --- |
| All with gateways | A first run was stopped: with no guards in their files the gateways closed nothing, so one case failed, three timed out, and others passed for no good reason. The copies add `mesh.closer`, `local = false`, `operations = "none"` and, with no meter, `relies_on_voters` |
| Two on the launcher | They read `internal/daemon/release` now |
| Three that could not run at first | One read a file that the copy rewrites, and one a log line that is now JSON. One starts the Python example, which now needs `--qmesh` and a state of its own. Then they passed |
| XU1, XU4 | `convert` now exits with 1 as it asks for `by_hand` or `reserve`. The copies take that as the question that they want |
| Two on slow and hung disks | Beside eleven other cases they saved too few rounds to tell. Three at a time, they passed |
| XQ2, XQ7, XQ8, XQ9 | **Not runnable.** Their stand-ins for a faulty host no longer build. Those of XQ2 and XQ9 did not at version 6 either |
| XU16 | **Not runnable.** It exits with 0 only because `restart.yml` is gone |

No second reader has checked these copies, and the controls were not run.
