# Tests that changed after they failed

A test that its own author loosens after a failure proves little. So each change to a test, checker, scenario or limit was read again, apart from
the work that made it, and where possible the old form was run. A change stood only if it was as strict, or the old test was wrong.

## Since d3151040

A model that wrote none of these changes read them. The `second-reading` files of this folder have other readers' parts.

### The 63 tests that are gone or renamed

| Tests | Successors | Verdict |
| --- | --- | --- |
| Five of the grace for a proof | `TestVoterEndorsesOnlyATallyThatStandsWithoutItsCulprits`, `TestProofThatComesAfterTheMotionCostsNoRoundWhateverTheMotionsDate`, `TestRogueOpenersTallyMustStandWithoutKnownCulprits` | Reversed by KS3's fix: stricter in time, and a spare culprit may be counted |
| 14 of close votes, seven of them `…ButForItsKeeping` | The seven `…WhileTheLaterStepsFit`, `…EndsInTime` and their like, in the same files | [Two are easier](second-reading-rounds.md), on 3f+1 voters |
| Three of referees and heavy voters | `TestRefereesShareAThirdOfTheHostsWithEveryQuorum`, `TestAllTheOthersCanSpeakForAVoterHoweverHeavy`, `TestHeavyVoterThatLostItsDiskBesideOneLiarFindsItsSavedRound` | Weaker by just what [three trips](three-trips.md) gives up |
| Two of a lost period's closers | `TestLostPeriodOfBusyVotersIsClosedWhileEveryLaterRoundIsSavedInTime` | They measured a wait that is gone |
| Four of junctions: who checks a bundle (two), a rushed one, and old ones | The same names with "docket", and `TestJunctionsOnTheWayCheckDocketsAndTheCallerEveryBundle` | As strict for the new design |
| A retired key's bundles; two of waybills | `TestBundlesAndDocketsUnderARetiredKeyCostNoCheck`; `TestOnlyATrueWaybillOfTheJunctionBeforeExcusesAForgery` | As strict |
| A forged bundle; two forgers; no old manifest | `TestEachForgeryConvicts…`, `TestTwoForgersInARowGiveAProof…`; none | **Each had lost a demand. All three are back,** in `junction/ported_test.go` |
| A forged vote convicts at once | `…ConvictsWithItsSignedFrame` | 250 ms later for a call, by design |
| Two of relays after an outage | `TestRelaysAreJudgedRightAfterAnOutageAndWhileAHostFlaps` | Stricter |
| Three of the Python example | `TestExamplesObeyNoOrderThatWasOvertakenDuringAPause`. The example now runs the actuator, whose tests have an order that waits for its time, and one that only a handover can confirm | As strict, but those two no longer pass through the example |
| Proposals in order though a round is overdue; schedules that still fail | `TestProposalIsRefusedOnceALaterOneHasPassedItsOverdueRound`; the three seeds are in `onceFailed` | Expected failures became assertions |
| Four of the desk's unreleased feeders | `…CallsAllFeedersCounted…`, `…WhoeverSeesASag`, `TestThiefInASagStaysWithinTheLimit`, `TestGatewayCountsATripOverItsRestartUntilAStepCarriesTheWord` | As strict, or stricter |
| Ten of a coil that both trips and closes | `TestCoilThatTripsAndClosesIsLeftAloneAndTheRestIsShed` | The feature went |
| Three of old gateway files | `TestConverterRefusesAnOldFileOnlyIf…`, `TestExampleOfVersion4LoadsOnceItIsConverted`, `TestGatewayGuessesAtNoOldRow` | They moved with the converter |
| The expected failures of BS1, GW6, K5 and K6 | See [the gateway's reading](second-reading-gateway.md) | Each now rests on a key in the file |

### Other changes

| Change | Verdict |
| --- | --- |
| The planted `LEAVE_GROUPS_OUT_OF_A_FRAMES_SIZE` was left to a relay's test | **The attack had gone blunt, and is mended.** A burst's last frame had come to overtake the others, so they were not read together. Seed 52 catches it again |
| FR2's expected failure has hosts 30 times slow, and not 24 | **The old case was dropped,** though it passes. It is back as an assertion |
| JS1's test counts rounds from 3.6 periods after the healing | **It was looser than its name.** It now counts from exactly three, and passes |
| JA1's test became an expected failure on 32 seeds | It had passed on one by luck. It is now an assertion on all 32 |
| KL3's sweep begins at seed 25 | As strict. Neither form bounds how many seeds fail |
| The emulated loss may stall for half as long as real TCP | New, and lenient. At p99.9 it gives 0.59 to 1.11 of the quicker of Reno and BBR, and 0.40 to 0.95 of the slower. So the lab's worst times on lossy links are too good |
| The lab owes no round whose trips cannot fit a thin or lossy link | Stands. It counts one frame of 256 bytes, and the mean stall |
| `TestAgentsThatThinkLeaveLessTimeForLinksAndCores` leaves out the idle rate | Stands. The factor is the same, on the only part that thinking can change |
| `plan` only warns of a thin backup or a far voter | **Weaker.** Such a mesh passes, and an attack that needs that link makes rounds late. The manual says so. A link that rounds cannot do without is still refused |
| The lone attacker is drawn among relays that carry traffic after the start | Stands for droppers, since no other could drop anything. Flooders are drawn among those too, which they need not be |
| `TestBulletinsEndNoComparisonOfAHostThatLacksATally` | Stricter: it now checks its premise |
| The console's test bore other suspects at its end | **It was weaker,** and is as it was again: [SU1](bugs/SU1-honest-relays-are-named-as-suspects.md) |
| `TestAHostThatHasJustStartedSaysThatItCannotJudgeSuspects` notes each refresh of the first 3 s, and restarts the host if a stall hid them | Stricter: all of them must say so, and there must be one |
| `messages-on-a-long-path` and `TestLateRepliesOnFourCores…` became expected failures | Two regressions, KL2 and KL9, each with a tight symptom. Both are mended, and ordinary cases again |
| With [a shorter tick](mail-at-hubs.md), two tests want half as many batches, not a fifth and a third, and five follow the new gap | They follow a design that batches less on purpose. The two are easier, and a new test bounds the time over ten such relays |
| The desk's drawn shifts close a breaker that is open by name, and that a step names too, only after the last restore | Stands. The manual lets only a close by name end that, and the ending demands the same |
| The tests of dead hubs, of the tables' bounds, and of a backlog with declared rates | As strict, or stricter. `plan`'s test has a higher idle rate, which follows its price |
| `TestOneOriginsFloodsAreCapped` no longer wants the honest flood last | As strict: the same cap, and it must come in the same second |
| `restart.yml` and `preinst` went, and their parts of `check-fleet` and `check-package` | By this reader. They served only the step from version 4. `check-gateway-files` wants its refusal of `stage.yml` now |
| `check-planted` lets a package's tests catch a bug after 200 seeds | **Weaker, and by this reader.** See [planted bugs](attacks-on-dockets.md#planted-bugs) |

Under `--freeze`, `check-dnp3` passed, and `check-gateway-files` failed: Ansible gave a command that had ended well with no output. By reading, its `run_command` stops reading if a wait times out just as the child ends. The playbook then fails, and changes nothing.

### Fixes that nobody else had tried

The tests of JR2, JL1, JA2, PK1 and the withdrawn round each failed with the fix taken out. Reading found no fault in them.
For JL1, 66 pairs of link delay and sync time gave times with no jump. For the withdrawn round, 200 drawn stories with rivals, cuts and restarts each gave one outcome on all hosts. That test is kept.

The tables of `keys/edwards.go` gave Go's own verdicts on 270,000 fuzzed inputs. Their field is right at its edges on amd64, with and without assembly, on 386, and on emulated arm and arm64.
Frames that stood alone on thin spurs lost a proof: a repeater with only thin links counted as the outer host of the site behind it. That rule has been taken back, and `TestRepeaterBetweenThinLinksProvesTheSiteBehindIt` fails with it.

### The eleven tests that KH4c and KL9 had made expected failures

Eight have passing successors, five of them with one voter more. One went with the wait that it measured. `TestRoundOfFourVotersTakesThreeTrips` cannot pass while four voters bear an old disk beside a liar: see [three trips](three-trips.md).
`TestAttackThatFillsFourCoresCostsNoOwedRoundAndNoSlot` could pass, and is [KL9](bugs/KL9-signed-floods-fill-the-processors.md).

## From 14a9bb73 to a908ce39

A model that wrote none of these changes read each change to an existing test, checker or CI step. No recorded seed was changed. It ran the forms in the first three rows, and judged the rest by reading.

| Change | Verdict |
| --- | --- |
| The desk's tests excuse a refused step after a held one, for [K9](bugs/K9-blocked-closes-pass-the-limit.md) | **Was too wide:** any held step counted. It was narrowed to a sag, and went with the doubled limit in version 7 |
| A moved receiver's case with a repeat got a new key under its old name | **The old fault was dropped.** It is back, and the message comes once |
| UA10's old host was 220 s behind, not an hour | **The old fault was dropped.** It is back, and makes no gap |
| `testDecisions` ran the command again after any exit 1 | **Was too wide.** Now only a late answer allows that. It wants the exact rows, where it had demanded EO5 |
| A test of [EL3](bugs/EL3-proof-at-an-opening-costs-the-round.md) became an expected failure | Its fix broke a promise, and was undone. The story and the assertion are the same |
| `TestHostThatRestartsWhileCutOffServesItsAgents` restarts on its own disk, not an image | An easier fault, but the old test demanded KS4. The image is still run, with the opposite verdict, so the old test cannot come back. This one now also starts with a voucher that has run out |
| A permit over a long gap takes an operator's restore, or no lockout | The old test demanded a wrong close. That case now wants it held back |
| XV2's agents have listened, TA2's disk is lost before the move, and the shell's test keeps its agents listening | They stand. What is left of each bug has an expected failure |
| Two tests of archives wait for a whole run, and one of status passes over a disclaimer | They stand. Each waits past a true answer, and ends with the same demand |
| KT8's story moved from the core to the API | Each read of the slot must say `overdue`. It has no standby now, which the opener could not see anyway |
| `TestHeadroomEndsAtTheCeiling` went | So did the ceiling |
| The outside check's denials, KL9's symptom, withdrawn signings, the fleet of version 5, and expected failures that now pass | Stricter |

## Since e5688a2

165 of version 4's tests are gone or renamed. A model that wrote none of their successors audited them at cd91a6be. An earlier reading had sorted 137:
85 have a successor, and 52 went with their mechanism or were expected failures of what are now limits. The audit checked that each of those successors exists, and did not read those old bodies again,
but for those of admission and catching up. The 70 that had left a gap it read beside their ports: 42 are back under their names, and 28 are not.
Each case with no successor was written for today's bench, and run.

| Old tests | Verdict |
| --- | --- |
| `TestRepeatedCloseWhoseAnswerIsLost…`, and the close in `TestRepeatThatIsNotSentPages` | **No successor, and a fault.** With `position = "coil"` and the coil at 0, a close by hand raised no alarm when its answer was lost, or when it was never sent |
| `TestNoNameLetsACloseInDoubtPass` lost its snapshot | **A fault beside it.** The close is still held back. But an old file with the options `off` and `on` did not trip for an operator |
| `TestProposalLowersNoAmountThatHasStoodForADay…` | An expected failure of [GW1](bugs/GW1-unreadable-amount-is-lowered.md) then |
| The sheds in `TestRepeatThatIsNotSentPages`, `TestRepeatedShedThatIsOvertakenUnsentPages`, `TestFirstStageThatOnlyClosesUndoesNoShedByHand`, and one case each of four others | No successor. They pass when they are written again |
| `TestFeedersAreShedInEverySag…` | **Narrower.** Its successor ended each event with orders, and had no hung writer, blind feeder or lost folder |
| Three successors compare the alarms with themselves | **Looser:** they accept any. Their commands are still judged |
| `TestSmallerShedClearsNoAlarmOfAMissedRestore` | **A little looser:** it lost a second restore and a restart |
| Ports that want another alarm | They stand. Where `missed` and `held_back` changed places, both page. A lower bound under the last amount now pages. Another agent's smaller amount does not, since it is in effect |
| The other ports | As strict. Most declare the breaker that the old test left to be guessed, and none has the cases of the marks that gateways shared |
| Four tests of admission became two | Stricter on the end of cuts: none in 40 slots after 8, where 30 of 150 were allowed. **Looser** on their start, by design: one overdue slot on full cores leaves slots out, where three failures did not. No case had rounds that fail and close on full cores |
| `TestCatchingUpKeepsToItsShare` | Stricter both ways: a busy host may copy in 4 s what it might in 1, and an idle one must copy 1,000 outcomes in 2 s |
| `TestNewDiskVotesOnAThirdsWord…` | As strict, with a case just under the threshold. That is 20 of 29 for being whole, not 21, by [the referees' rule](referees.md) |
| `TestQuorumsWordIsTold…` | Reversed by that rule. `history/unused_test.go` holds both answers |

No test of the gateway's packages failed without the rule of eb9a90e3, that a superseded shed is not proposed again.

The faults are mended since, and the twelve tests that the audit wrote are in `internal/gateway/repeats_test.go`, unchanged. The seeded test is back under its name, and no test compares the alarms with themselves.

## Since f74d572

A model that wrote none of these changes read every hunk that takes a line out of a test, a checker, a model or a CI script. No scenario changed, and no seed was dropped or replaced.

### Strict again

| Change | What we found | Now |
| --- | --- | --- |
| The outside check's followers went on after any gap in a wide run | Only pruning explains one. A gap in an authority that nobody prunes, or for a full cursor, passed unseen | Those break `recovers` |
| The wide runs count as expected failures whatever they break | A wrong outcome would have passed CI | `never` in the list of open bugs names 15 checks that fail CI |
| Each open bug's test got 1,200 s, not 600 | Only the wide runs had a reason: a new disk now waits for a quorum's word, and they replace every disk in turn | 600 s for all others. The limit only ends a run that hangs, and the wide runs' own limits are as they were |
| `TestAStoreThatTheSystemWillNotMapIsNotTakenForDamaged` went with the function that it called | bbolt still maps the file to write, and nothing held the rule | It is back, and also opens a file that cannot be mapped |
| `TestStartInALargeElectorateGreetsOnlyASample` went | It still passes. A start on its own disk greets 12 too, but then asks all 29 for a page ([FH1](bugs/FH1-moved-authority-leaves-its-history.md)) | It is back, unchanged |
| `TestDeadVoterDelaysEachLaterCopyByOneWait` keeps its disk, and waits a minute first | Its 3 s stand. The old form cannot pass: a new disk needs a quorum besides itself, which three live voters of four are not | `TestDeadVoterDelaysACopyOntoANewDiskByOneWait` is the old form with seven voters |
| `pruning_helps_though_others_took_the_reserve` got a reserve of 48 MiB | Its last line was a race, but the larger reserve also leaves pruning three times the room, and the default was no longer tried | The case has the default again, without that line. `host_makes_do_with_part_of_its_reserve` has the larger one, with it |
| The gateway's `TestOlderCopyOfTheStateFolderRepeatsNoCommand` let an amount be written again | That hid a repeated command. Neither form has a close | It is back, unchanged. `TestLostStateFolderClosesNoBreakerAgainAndStillSheds` and `TestOrderFromBeforeTheStartIsReadFirstAndClosesNothing` have the close |

### Looser, because a bug's fix demands it

| Change | What is lost | What is still held |
| --- | --- | --- |
| `TestSlotClosesOnceTheDeadVoterThatARecoveryWaitsForIsReplaced` and `TestVoterThatIsGoneCounts…` went, and the model's `REPLACED` with them | Such a slot stays overdue. The rule could fail a saved slot ([KW12](bugs/KW12-recovery-without-a-dead-voter.md)), and both runs of the model were of that rule | `TestRecoveryWaitsForAVoterThatIsRevokedOrReplaced` has its forerunner's two cases and two more. The plain model already has the code's rule. KH4 is an expected failure |
| `TestRotationEndsAQuarantineOnNoHost` became `TestRotatedCulpritAlarmsEveryHostUntilItIsReadmitted` | A rotation that gets past the tools lets the culprit vote. Keeping it out by dates shut out honest hosts ([KS1](bugs/KS1-thief-of-a-retired-key.md)) | `TestRotationEndsNoQuarantineUnlessTheOperatorAsks` wants the rotation refused. KS2 is an expected failure |
| `TestNoTimeoutOrFloodDependsOnLoad` became `TestOverloadPutsOffAFloodByNoMoreThanItself` | An overloaded round may be slower by its overload, and 20 ms. The old rule caused [FR2](bugs/FR2-no-recovery-after-a-stall.md) | Exactly the same lists and floods |
| The mailbox's tests let a sender's host write every message, sync 1,600 times and not 200, and deliver only after its sync | That speed. An unwritten message could be given up early ([KW5](bugs/KW5-unwritten-message-given-up.md)) | The receiver's host writes as little as before, and `queued` comes as soon |
| The actuator's order after a crash comes back only with a host, and its old slots are read again at each start | Acting with no host, which sent stale orders ([KW3](bugs/KW3-merged-records.md)) | The order comes back though the host no longer shows it. The bound of 20 listings holds after a start |
| The simulator lets a waiting term's openers open for the term in force | That is the fix of [FR4](bugs/FR4-new-opener-stops-rounds.md) | Only from their manifest's date |
| The simulator's stale copy comes of a lost outbox, not of a full disk | No message leaves before it is written | The plant `GAP_FOR_A_STALE_COPY` is unchanged |
| Two tests of empty slots give their hosts an earlier release's lease | Only those releases forget an endorsement | The same assertions |

### As strict, or stricter

| Change | Why it stands |
| --- | --- |
| `TestAStartReadsASample…` became `TestALoopOfPagesThatAStartDoesNotReach…` | It still fails if a start reads the whole tree. A read, a write and the survey must each find the loop, where some later start had to |
| `TestDamageToBothCopies…` | The last record's loss must be reported too. `TestARecordThatACrashToreIsNoLoss` has the torn tail |
| `TestOfTwoProcessesWithOneKey…` | A third case, and the older must halt in all. It had expected [FQ10](bugs/FQ10-newer-twin-halts.md) |
| `TestSeatKeyIsSplit…` | Keys are no longer split. Its successor reads the source for arithmetic in variable time, so it shows no timing. The formats' vectors hold the results |
| `TestOnlyOldProofsStopATally`, the lab's and the outside check's culprits | The grace of 5 s went |
| The alerts' slow disk takes 700 ms, not 1,200 | It is the fault that makes a tally late, and a round now has three syncs. Every alert must still fire, and one more |
| The plant `WAIT_FOR_STRANDED_SLOT` changes two places | Either rule alone now gets pruning past such a slot, so one alone is no such bug |
| `.ci/check-actuator` plants the loss of the mark of doubt, and of all that is read from the past | Every order from before a start is marked, so the record of a begun one is no longer the only safeguard. The script also plants each rule singly, for the actuator's own tests |
| A manifest's file is damaged before the start, not deleted after it | A running host no longer reads it. `TestARunningHostNeedsNoManifestFile…` deletes it |
| A follower far behind may get `data_loss` | Only where no quorum can settle the slots, and then it must. It still gets each outcome once |
| The console's tests ask for ten minutes of validity; `TestMetricsAndReadiness…` convicts a host before it looks for the alerts' metrics | `Decide` now refuses an expired tally, and one metric exists only for a culprit |
| `.ci/run` has lanes, and `.ci/check-planted` hunts side by side | Every step runs, some on fewer cores. Each plant still has 20,000 seeds |

### The last fixes

The same reader checked the tests that changed after that review.

| Change | Verdict |
| --- | --- |
| The console's test takes `suspect` for a running relay | **A little looser,** and the old test was wrong: nothing promises that an honest relay is never suspected. `ok` is now asked of the host itself, and `down` still of the relay. No part of it asks for a neighbour's `ok` |
| `TestPulseIsSentOnceInAnEventThoughItsAnswerIsLost` lost the case of a first pulse with no `confirm` | **Looser.** Its inputs are those of a plain coil whose command was lost, which f74d572's test wants repeated, and which is back. The case is an expected failure of [KW2](bugs/KW2-snapshot-repeats.md). A known pulse is a new case |
| `TestRotatedKeyIsDeletedOnlyAfterItsTermHasEnded` needs a manifest's date before the key goes | Stricter: a step of the clock must not delete it. No case lets a whole day elapse instead |
| `name_servers_die` waits for the old process before it starts the next | A race in its set-up. Its limits are the same |
| The alerts' test awaits `QmeshHandoverWaits` one step later | It must still fire |
| Three of the gateway's tests have f74d572's assertions again. `TestGatewayRestoresOnce…` wants one more alarm, and the bench's writer tells its standby of a pulse | The same commands are wanted |
| A moved agent gets no repeat; 2,000 gaps are kept apart, not 20 | Stricter |
| The expected failures of KS4, KW10 and KW12 are renamed, and KS4's also stops the neighbour | Each shows what is left of its bug. KS4's old case, and NA5's, are ordinary tests |
| Several tests' bodies moved into helpers | The same assertions and limits |

The simulator draws moves back, so some seeds end otherwise.

### What that review left

Another model that wrote none of the changes read these, the first reader's own among them.

| Change | Verdict |
| --- | --- |
| `TestNothingIsWrittenUntilEveryAuthority…` became `TestNothingIsClosedUntilEveryAuthority…` | As strict. Both try only a close, with the same commands and times. The new one cuts the gateway off, where the old one set a counter |
| `TestOrderFromBeforeTheStartIsReadFirstUnless…` became `…AndClosesNothing` | Stricter on a close, which must be held back ([KW2](bugs/KW2-snapshot-repeats.md)). For a while it was looser on an order whose output still shows the one before ([RB0](bugs/RB0-repeated-shed-is-not-sent.md)). It now wants such a shed written, and such a close to page |
| `TestBusyHostsWriteNoMessage…` became `TestOnlyItsSendersHostWritesAMessage…` | **Looser,** as [KW5](bugs/KW5-unwritten-message-given-up.md) demands. The sender's host may write each message once. Both keep the old allowance of 500 kB besides |
| `TestReceiptsWaitForTheDisk…` became `TestReceiptsWaitForBothDisks…` | As strict. Receipts and the receiver's case are unchanged. Delivery before the sender's sync was demanded, and is now forbidden |
| The plant `TRUST_THE_INBOX_AFTER_A_MOVE` takes out `dropLeftBehind`, and no longer `doubt` | One rule, as before. The simulator has a new step that shows it. `TestGapThatAReceiverConfirmedElsewhere…` fails without that call of `doubt` |
| a7930d55: the runner of open bugs matches whole lines, not their first 240 characters | Right. `never` sees more. So does `shows`, but a test must still fail, and print the same symptom |
| 1215f999: the gaps of followers, `overdue-ends`, the lab's excuse for a standby, `never`, `limit_s`, and the tests that came back | Each is stricter. `overdue-ends` still does without a voter that was only paused or had a wrong clock, though the manual says "restarted" |
| `TestVotersStoreStopsGrowing` sets the memory of ids to 43,200 slots | The same limits, and a day at its speed. But the code now keeps ids for a day at any period, and this test does not show the larger store of a period under 2 s |
| The plant `JOIN_GAPS_THAT_ARE_UNHEARD` follows its line, and the reserve's set-up waits for a full disk | The same bug and symptom, and the same assertions |
| `mayHavePruned` excused a gap, and had no test | `TestOnlyAGapThatPruningExplainsIsExcused` fails if any of its conditions goes. The excuse does not look at the gap's slots: `followed-once` and `cursor-roams` judge which may be missed |

**Still loose.** A gap that pruning cannot explain breaks `recovers`, which `never` does not name. Nor does it name `kept`, `followed-once`, `cursor-roams` or `archive-whole`.
So in a wide run those count as the expected failure ([KT1](bugs/KT1-wide-runs-out-of-ci.md)).

### Since a7930d55

That second reader also read every later hunk that takes a line out of a test, a scenario, the list of open bugs or a CI script.

| Change | Verdict |
| --- | --- |
| `TestNoNameLetsACloseInDoubtPass` had a boot in place of a plain restart | **Strict again.** The old form still passes for three of its five pairs of names, and is back for them. With the other two the close goes after a plain restart, since it has never left. All five now also get a snapshot with no boot, which the old form stood for |
| `TestNoBranchIsLeftThatAloneHasProvedACheat` got a rotation before the revocation | **Strict again.** It has both cases |
| `TestOrderStaysInForceWhenAQueuedTermBegins…` keeps two voters in its last electorate, where it kept none | **Looser,** as [KW11](bugs/KW11-forged-round-in-a-wait.md) demands. The old form fails with "cannot judge". So that case of [PA2](bugs/PA2-order-loses-force-in-a-queue.md) is given up. `TestOrderStaysInForceThoughTheLastQueuedTermKeepsNoVoter` is its expected failure |
| The expected failures of KW11 and KW6 show narrower cases | Their old cases are ordinary tests, and ask for more: `TestFormerQuorumMakesNoOrder…` and `TestNeighboursThatShowATimeBeforeARebootHaveNoSay` |
| NA10's script has the proposer on the operator's own host | That is what is left of the bug. Another host's proposer has ordinary tests, but no script on real hosts |
| `TestVerySlowGreetingEndsNoBatchEarly` runs on real hosts, and is no expected failure | The old one was wrong: it asked `date` for what another test forbids. The new one holds the greeting for longer than the expiry, and wants the message. It would miss a life that is only shortened |
| `TestLeavingABranchNamesTheKeys…` became `TestNoBranchIsLeftThatAloneHasShutOutAKey` | Stricter: a refusal, where it wanted a warning |
| `TestLeastHardware…IsAmbushed` is no expected failure | Stricter. The same scenario, and it fails if `plan` accepts no hardware |
| `attacks-on-thin-links`, `deciding-votes-behind-a-dead-relay` and `messages-past-droppers` were expected failures for a while | They are back in `.ci/check-drawn`, and it and they are byte for byte those of f74d572. The causes are mended ([KL1](bugs/KL1-slow-steps.md), [KL3](bugs/KL3-slow-past-droppers.md)) |
| `TestOutsiderNamesTheLastRound…` stops a host before it is revoked | A race in its set-up. The same assertions |
| Helpers took new arguments, the gateway's bench has a source for each authority, and `.ci/check-fleet` and the inventory's test got cases | No assertion or limit changed |

### Since 0abecf44

A model that wrote none of these changes read every hunk that takes a line out of a test, a checker or a CI script. No scenario or model changed, and no seed was dropped.
One test's name is gone, `TestDataOfATermOnAnotherBranchIsNeverRead`. Three expected failures now pass under their old names or with their old steps, and narrower ones took their places (KW2, KS7, QC7).

| Looser | What is lost | What is still held |
| --- | --- | --- |
| `hosttest.Win` put a motion again after any tally that was not in force | Also one with ten minutes to run, where the loops that it replaced failed | Strict again: it does so only if the validity can have run out |
| `orders-true` gave its condition on the time of the call to `orders-in-time` ([RW1](bugs/RW1-order-expires-while-it-is-logged.md)) | That check is timed, and so not in `never`. A delay between the log and the call no longer fails CI's wide runs. No program can prevent one in a stall | The condition is unchanged, and is reported. `orders-true` newly judges the end of the order's context. Two tests on a fake clock hold the last look |
| `signed` and `only-proved` wait up to a minute at the end | The 5 s for an export. While an alarm is owed, all followers and receivers listen that much longer | Neither is timed. A failed export is still an error, each quarantine still needs its proof, and `manifest-spread` finds a short chain |
| The simulator brings absent voters back ([RH1](bugs/RH1-two-new-disks-wait-for-a-dead-voter.md)) | In such a run nothing shows progress while they are away, not even of messages or of other authorities | It needs a quorum of absent voters and lost disks, by the simulator's own books, and a host that names the absent. Every demand follows |
| `TestNoOrderIsMissedWhenTheHostComesBackWithAnyDisk` waits 2 minutes for an order, not 20 s, and its rounds have 20 s, not 2 | The reading every 30 s can now pass it, so no real host shows that the order comes at once | No order may be missed. A case on a fake clock wants it within 2 s of a scripted host's return |
| `TestDataOfATermOnAnotherBranchIsNeverRead` became `TestTallyOfATermOnAnotherBranchIsNeitherReadNorDeleted` | The refusal of a store that has no tally of the left term, which was QC7 | Both refusals, for a store that has one |
| `within` in `.ci/check-field` counts ticks | About 2% on a quiet machine, and any time for which the machine stalls | The same numbers, and 600 s of real time for each case |
| Tests of real hosts have deadlines of 20 s, longer validities, or a minute for each wait. Three try again after a late round, a slot that was slept through, or a quorum that has not answered yet | That those rounds are quick. The upgrade's two pauses also no longer run at once | None of them judges a deadline, and their assertions stand. The simulator and the timed checks hold the speed |
| The field tests' rounds have 3 or 20 s, not 500 ms, and the broker's test orders again if an order expired unsent | A gateway that drops only its first order passes that test | Each still waits out the expiry, and judges what comes after it. The stalled broker's order lasts 3.5 s, as before |

| As strict, or stricter | Why it stands |
| --- | --- |
| The actuator's scripted tests use recorded rounds and a fake clock | The same assertions, and more cases. The test of the host's disks still takes fresh evidence from real hosts |
| `.ci/check-actuator` | Its old plants stand, and it has four more |
| `TRUST_THE_INBOX_AFTER_A_MOVE` takes out one rule, not two | A smaller fault must be found. Its new step changes what each seed draws in the removals. Three other plants follow renamed code |
| `.ci/run` ends four untimed steps before the timed ones begin | Every step still runs, with its own limits. The load of those four was no part of any test |
| `never` also names `orders-once` and `true-verdict`, and since that reading `archived-is-true` | Stricter |
| Two tests install a manifest by hand with `data/` moved aside | `install` now refuses it, and the neighbours' refusal is what they judge |
| `TestOrderFromBeforeTheStartIsReadFirstAndClosesNothing` | The repeated close is still not written, and must now be reported. A repeated shed must be written |
| `upTo` in the archive's tests | Stricter: a failed try's row no longer counts |

The last step of `.ci/check-fleet` may run `deploy.yml` a second time, which is the stated cost of [RC5](bugs/RC5-deploy-cannot-replace-a-dead-relay.md). It does so only if the host behind the dead relay
alone has failed, by refusing to retire that relay while it is cut off. At first it took any failure.

## From db54d11 to f74d572

Every hunk that takes a line out of a test, a checker, the intruder, a model or a CI script was read. No scenario lost a goal or changed its seed.

### Strict again

| Change | What we found | Now |
| --- | --- | --- |
| The lab owes no round whose first half gave a winner that no opener could save in time | Such a round cannot be both punctual and right, so the old check was wrong. But it can be saved, and the excuse let it fail | It may be late or inconclusive. `TestRoundWhoseWinnerIsOutOfReachMustStillBeSaved` |
| `TestForgedRepliesDoNotCrowdOutGenuineOnes` sends its 32 replies one by one | As strict as before, but neither form had a MAC, so the opener read none of them | They have a good one, and differ. It passes |

### These stand

| Change | Why it stands | With a fault put in |
| --- | --- | --- |
| The simulator lets a voter that lost its disk go back on a stop that is never certified | The others release such a voter by design. A quorum behind that stop still fails the run | A voter that ignores its stop: seed 176. Trusting the disk escapes both forms in 2,500 seeds, and fails two tests of `round` |
| It owes no round of a waiting term that has been asked to stop, and leaves ended terms out | Both apply only where it demanded nothing before | Never releasing a voter: seeds 308 and 422 |
| It excuses a voter that has promised no stop for hours, after a start with its clock ahead | **Looser**, and it reads the host's own row. One liar could bring that about, which is [mended](what-rounds-cannot-have.md) | Only `TestLiarBarsNoStopOfAVoterThatOnceStartedWithItsClockAhead` shows it |
| Clocks that go back just after a start count like those that did just before | **A little looser.** Until a neighbour has borne it out, a host cannot tell this from its own clock's correction | Not counting the time down: 8 of 800 seeds |
| A voter may stop before a slot that it endorsed in hours ahead, if it has since lost its disk | **Looser.** Its disk and clock have both gone back, which is a hard limit. The excuse does not ask whether the clock really came back, or whether the backup held the endorsement | Not tried |
| The test of a batch of signatures that threads share went | That code went too | A new test holds the check beside the loop |
| The agent with no cursor may skip forward | Only over numbers that it has had | Not tried |
| The lab holds a proof against the key that was stolen, not its successor | A proof convicts only the key that signed it | Its test steals the new key too, and T1 breaks |
| The lab owes no outcome if all who heard of the round have lost their disks | Nothing is left of it | Its test keeps one hearer, or one disk, and T3 breaks |
| `true-motions` takes the round that a repeated id opened | That motion was proposed. `repeat-returns` judges the repeat | Its test has five ways to differ, and each is caught |
| The gateway's test of repeats has a silent device, not one that answers and does nothing | That looks like a pulse, which must not come twice. It now gets one command and the alarm | A new case keeps the three commands where `confirm` is set |
| The mailbox's tests of refusal for overload went with that refusal | The new one demands that all is consumed. **Lost:** only credit bounds what an overloaded host takes from an agent that will not pause | Not tried |
| The tests of cursors and of a missed round follow the new rule for gaps | The same assertions, and the missed round has 2 s, not ten minutes | Not tried |
| `.ci/run` runs six steps side by side, and goes on after a failure | Every step still runs, and any failure fails the whole | Not tried |
| The intruder, the packets' vectors and the tests of challenges follow new formats | The same attacks and assertions | Not tried |

## From 703455c to db54d11

Every hunk that takes a line out of a test, a checker, the intruder, a model or a CI script was read. No scenario lost a goal or changed its seed. Where a test went with its mechanism,
its setting was run again on the new code, to see what had become of the promise behind it.

### Strict again

| Change | What we found | Now |
| --- | --- | --- |
| The Modbus test of a silent device went. It allowed ten waiting writes one timeout | A fault. Each now costs a timeout, and units share a connection, so a silent unit kept another's command waiting for all of them | Units take turns. `TestUnitsTakeTurnsSoThatASilentOneMakesNoOtherMissItsOrder` |
| The lab excuses a refusal for a full mailbox if the host had taken 4 MiB within one expiry | A busy host always has, though all of it was consumed | What was consumed 5 s before does not count. `TestMessagesThatWereConsumedLongAgoFillNoMailbox` |
| The gateway's case of an event dated by a clock that was ahead went | The rule was left with no test | `TestOrderUnderClocksThatRanAheadHoldsNoProposalBack` |
| `TestFloodSkipsDeadEndsAndFinishedSteps` no longer asks a relay about a reply after its deadline | Its new check reaches no junction but the caller | `TestJunctionChecksNoReplyAfterItsCallsDeadline` |
| The test of a call in the second half of a round went | It passes with its limit of 200 ms: 53 ms, from 43 | It is back, as `TestCallLateInARoundIsAnsweredSoonThoughItsTreeIsDead` |
| The tests of retries by routes went | They were the only ones with a deadline of 250 ms, and with no good tree in a fork. The first round takes 193 ms, from 85 | `TestRoundWithLittleTimeOrNoGoodTreeStillEndsAfterOneList` |
| The attack "pass only openers' floods" let the openers' routed packets through too | The system passes the old form | It drops them again |
| The ambush test wants its 5 strikes in 240 rounds, not 60 | It tests the intruder, which the opener now shuns for about 45 rounds. But 240 rounds let it miss chances | It must strike in the first 6 rounds, and again within each 50. A lab run of a minute now sees one strike from each place |

### Looser, because the design changed

| Change | What is lost | What is still held |
| --- | --- | --- |
| A mesh with long round trips needs no list when a relay stalls; now it needs one | The round takes 1.49 s, from 1.05 | The new limit was 1.8 s, and is now 1.5 |
| The tests of held floods went | Under attack, a late step past a slow tree takes 93 ms, from 16. With no earlier attack it takes 285 ms, and floods a reply | `TestLateStepUnderAttackDoesNotWaitForASlowTree` allows 100 ms, where the old test allowed 50 |
| A tree that turns in a late step may cost one list, not none | Nothing in time | The first step has its limit, and the second a tighter one |
| A listed voter no longer replies by the list's way; a tree that loses a minority is mended with floods | Those rounds flood replies. There is no third way for a reply | One list, in a tenth of a period |
| The tests of rests from floods, of overloaded callers and closers, and of calls that keep near their tree went | Load no longer limits floods | `TestOverloadedOpenersMissNoWinnableRound` and `TestOverloadFeedsNoStormOfFloods` are unchanged, and `TestNoTimeoutOrFloodDependsOnLoad` is new |
| The two tests of push-back went | Nothing bounds the bytes that an overloaded hub takes. Only senders' hosts refuse | A vote still crosses an overloaded relay in 10 ms, and `TestNoFloodOfTrafficStarvesVotes` is unchanged |
| The case of one closer on overloaded hosts, with links of 900 ms, went | Five closers now take that slot up | `TestSlotClosesThoughEachStepTakesMostOfADeadline` |
| Overloaded hosts may spend 60 turns on 60 failed rounds, not 40; report them in 48 floods, not 16; repeat a claim; make 3 searches, not none; and work out 40 paths a second | Each share is now fixed, whatever the load | Each has a bound, now on calm hosts too. Closing has the same 5 s |
| Liars and a censor could move no amount outside the honest votes, at any tolerance. The test now used a tolerance of 1 | They can lower a winner by the tolerance, and can no longer raise it | All tolerances are tried again, against that rule |
| A receiver with no cursor got no repeat from an old disk; now it gets a marked one | It no longer waits half of the message's life | Five cases of the mark, in the simulator and from outside too |
| The lab's room is priced at 400 bytes a message and 80% of a link, not 100 and 50% | For payloads under 400 bytes a link has less room: 235 of 25 bytes a second, from 500 | Refusals are owed too, and `expired_with_room` keeps the old count. The older tests of room run at the old price, through the same code |
| The lab calls a tally that closed too early a missed round, not a wrong one, if it says `inconclusive` | Nothing: either fails the run | `undecided` is held against all honest votes |
| The lab owes no proof for a tampered packet of a junction's own bundles | A bundle that has been seen is dropped unread | `inject-relay` forges new ones, and owes a proof for them |

### As strict, or stricter

| Change | Why it stands |
| --- | --- |
| The relay's three tests of flooded replies | The junction's tests have the slow link and the batches. The stale reply is above |
| A call and six lists bring one copy of a large reply, not two | Stricter |
| `detour.order` hands its call to the voter | No relay's allowance shields the voter any more |
| The calm call reaches no far host; the vectors and the fuzz test lost the named tree | The format has none |
| A sync outlasts the deadline by a fixed delay | It was drawn from 0 to ten periods, so the premise held by the seed |
| The censor in the test of a voter that is left out works above both ports | The assertions are the same |
| Four tests of pruning, the commands' test and the benchmark | No host deletes without a mark, or a tally in force. They now name the holders. One slot reads `saved` where it read `archived`, since a host kept it |
| The test of what `prune` keeps went | `TestATallyIsNotPrunedWhileItIsInForce`, and the commands' test with `--keep 0s` |
| An archive with no index exits with 3, not 0 | Stricter |
| History's test of slow answers has no overload | It gets no longer timeout |
| `KEEPER_LACKS_TALLY` left the model | So did deleting without a mark. The claim and the other four bugs are the same |
| The simulator takes `archived` for a slot that no operator archived | Only where archivers are named, and the slot is older than they keep |
| It takes "cannot judge" for a listing | Only from a host whose manifest it has damaged |
| It owes nothing for a repeat that a full table refused; it lets a careless receiver get marked repeats | Only where nobody but the sender knows of the message. The excuse for a full cursor is gone, and order now covers resent messages and gaps |
| Planted bugs moved with the code | Each wants the same words |
| "open" now comes before "status" under a new key; an acknowledged message comes in 3 s, not 30 minutes; sessions are kept for longer | Stricter |
| The test of a message that its host took earlier went | `TestExpiredMessageThatComesBackToLifeFollowsNoLaterOne` brings the same about with a real restore |
| A flow leaves a silent relay: a new message must arrive, where any packet by the other relay did | The same 5 s, for either relay |
| A troubled host's shorter backlog became that of any flow that stays behind | The same ratio, and none may expire |
| A flipped bit in the store's log loses nothing; twice as many failing calls; the tally's vector moved | Stricter |
| A retained or misdated MQTT value is judged by the point, not the parser; the gateway's tests of events and outputs were rewritten | Each case has a new test, but the two above |
| The grid's story counts no openings | It names each breaker, and wants one command each |
| The alerts' test stops two more hosts; the guide's test finds its block by a part of the line; an earlier release's network is tried twice | The same assertions, and more |
| The lab counts the warm-up's misses apart, and owes a fork's proof after its host has failed | A miss fails the run in either figure |
| The test that seat keys meet no arithmetic of variable time became one of a split of full width | It is a different rule, and no longer constant time. Each factor must be new, and over 200 bits |
| The plan's test of least hardware has a second dropper, and both drop every vote | The same limits. Its slow disks went from 150 ms to 120, and are back at 150 |
| Those droppers went from half of the votes to all (985f669), read by one who did not write it | As strict on floods: the busiest host's bundles went from 352, 353 and 36 to 452, 363 and 162. The old form keeps every promise, and fails only its guard of 100 bundles. But that test no longer tries half-droppers, which cost more CPU. The test of the cores asked for shared the attack, and its junctions' peak fell from 0.96 cores to 0.85, so it has its half-droppers back |
| The plan's tests of messages and prices follow the new model | It refuses more: a sync of 200 ms, and a delay that only a close vote cannot bear |
| A rotation of a culprit is taken, and no longer refused | The quarantine must now stand on each host until a manifest readmits it |
| The tests of refusals for overload also make the host saturated | The same shares, and a new case in which none may be refused |
| The simulator's thief passes over a member with no key in the term | It panicked there |
| The outside check works out bounds, not a median | It took the number of abstentions from the verifier. `true-verdict` and `true-votes` now check that |

### Races in a test's own set-up

Each failed by chance on a busy machine. No limit, seed or assertion changed. A second reading found each as strict as before.

| Test | The race | Now |
| --- | --- | --- |
| `TestRotationLeavesABusyHostsLogSound` | Manifests travel in the handshake, so the rotation could end before the host had signed a block. 4 of 240 runs failed | The hosts are ready first. None of 136 failed |
| `TestAHostWithANewKeyBringsTheManifestThatAdmitsIt` | Both ends dialled, and one connection replaced the other under the only frame. 3 of about 300 | One end of that link dials. None of 1,800 |
| "calls that are never finished", in the test of an agent's share | 600 calls on a client with no connection dialled about 500, and the host closed one before it refused a call. Seen once | One call opens the connection first |
| `pruning_helps_though_others_took_the_reserve`, in `.ci/check-field` | The set-up saw a failure that the host got over in 265 ms, so others never took its reserve. Seen once | The host must still take no writes after the last fill |
| `TestMQTTWithMosquitto` | It took the gateway's answer for an order, though the round might have had no winner. Seen once. The first subscriber could also come back and take the command | `answers` wants a winner too, and that subscriber is ended |

### Messages on credit

| Change | Why | What is held now |
| --- | --- | --- |
| `TestFlowKeepsItsPathWhenEveryHostTurnsShortOfTime` became `TestFlowMakesOneSearchAtMostWhenEveryHostTurnsShortOfTime`. **Looser** | Only a timeout that reads the overload can foresee a round trip that leaps from 8 ms to a second, and none may | All is consumed in the same 5 s, nobody is suspected, and a host floods once at most. The flow may move |
| `TestFlowLeavesASilentRelayThoughEveryHostIsShortOfTime` silences each relay in turn | It silenced the relay that the flow had begun on, and may have left | The same 5 s, for a new message |
| `TestHostWhosePathsFailKeepsAShorterBacklog` became `TestFlowThatStaysBehindKeepsAShorterBacklogThanABurst` | A timeout on another path no longer shortens a backlog. Every flow that stays behind gets the shorter one | The same ratio, at twice the load, and none expires. In its first half-expiry, a flow of a troubled host now has the longer backlog |
| `TestOverloadedHostWorksOutFewNewPathsForLossesInARow` became `TestHostThatLosesEverythingWorksOutFewNewPaths`. **Looser** on an overloaded host | The budget no longer follows the load | 40 a second, which was the limit of a calm host |
| `TestOverloadedHostsLeaveUrgentMessagesTimeToGoRoundAFault` tries ten moments for the fault | Stricter. With one, it passed without the rule that it is for | The same limits |
| The packet's vector, and the clock's test of drift | The packet lost two fields, and the echo is a type of its own | The same assertions |
| The three older tests of the lab's room name the tariff of version 2 | Their figures are for that tariff, and they test the placement, which both share | `TestRoomIsPricedWithHeadersAndReceipts` has the new one |

No other test of congestion, saturation, paths or routes changed its limits, load or seed.

### The lab's owed refusals

Faults were planted in the hosts, and played on 30 hosts with a partition of 6 s. Without one, every promise held.

| The hosts | Verdict |
| --- | --- |
| refuse everything, for a full path or for a full mailbox | M2 broken |
| refuse for 8 s after a path is back | M2 broken |
| refuse for 2 s after a path is back | held, as the definition allows |
| never send a stream that has a fifth of the busiest one's messages | M2 broken |

## Since c4bc805

Every hunk that takes a line out of a test was read, with each change to the lab's checker, the simulator's checks, the intruder and the CI scripts.

### Not put back

The outside check's two wide runs are still out of CI, with their limits unchanged. They find real faults: see [their results](outside-check.md#results).

### Put back

| Test | Now |
| --- | --- |
| `TestFlowsThatFallBehindMoveToAPathWithRoom` | It demands again that all is consumed (046d88f) |
| `heal-at-a-slots-start`, `attacks-on-thin-links` | Both are kept cases again (68443fc, a49448e) |
| The lab's `mightBeSaved` | A compromised opener keeps the slot after its unsaved round only if it opens that too (a8426c1) |
| The lab's test for room | It finds the least overloaded placement, whatever the order of the flows (fb0bc77). It owes more than before, except to a heavy flow at a cut that has no room for all |
| `TestAmbushStrikesAgainEachTimeItIsTrusted` | It has its first mesh, and wants 5 strikes in 60 rounds (63b9098). The intruder had given itself away on a single voter |
| The outside check's excuse for a pruned id | Gone. Between two disks the check now waits until history is copied, as the manual says |

### Looser, because the old test was wrong

| Change | Why |
| --- | --- |
| a8426c1: the lab owes no round whose least time is over the whole deadline | That time includes mean jitter, and half a deadline for a silent agent. The first proposal put both inside the two thirds. We refused that, since it excused a case that needs 1.73 s of 2 |
| c433289: the last round of a backlog may be saved | The links heal 300 ms before its deadline, so saving it in time is right |
| c2449a9: the simulator allows a repeat in a stream that a full cursor has dropped, if both of its hosts then lose a disk | The promise covers one disk. The outside check has no such excuse, and showed that the cursor was not always full |
| c2449a9: a cursor with room need not drop 200 sessions | It must now drop none |
| The outside check lets an unheard round read `archived` | Only if its opener lost its disk before it could reach a quorum. The fault that led us there is still caught |
| It owes followers no tally from before they came, and no outcome before its slot begins | The manual promises neither |

### Looser, because the design changed

| Change | What is lost |
| --- | --- |
| 15b5d42: a late step floods past a slow tree only once the caller has seen a loss | The first such step waits for the tree. Under attack the limit is the same |
| 4fe92e2: the last summaries of 40 authorities may take 20 s, not 6 | A host that takes no part in an authority hears of its routine rounds later. The test also has a lower limit on floods |

### As strict

| Change | Why it stands |
| --- | --- |
| Long sweeps and tests run whole only in `.ci/check-long` | CI runs that, with the same seeds and limits |
| Tests of real hosts have deadlines of 5 to 20 s, not 1 to 3, and some wait for what they asserted at once | None is about speed, and no assertion changed. A read from an archiver may say `archived` meanwhile, and `TestHostsPruneWhatTwoArchiversHold` still allows no such answer |
| Two tests of a standby that was cut off are gone | They asserted a mechanism. `TestSlotThatBeginsAsAPartitionHealsIsSaved` asserts the promise |
| The override's test cuts the next term off after the stop | The old term now votes on if the cut comes before. A new test holds it to that |
| The test of the proposals' queue sends 200, and counts from when all have come | The order is as exact, and the refusals more so |
| The fuzz check passes over the fuzzer's own "context deadline exceeded" | Only if it names no failing input |
| Three tests of messages were rewritten, since they passed with their rules taken out | The first forms of the trickling path and of the restart with a new key still pass, and the latter is kept. That of the early receipt was not run |
| A test of history keeps a record from the other voters | They had begun to fetch it. The test now asserts its premise too |
| 6dab524: a placement of flows is final at a thousandth of each, not a ten-thousandth | That can only excuse, but the steps are longer and the checker's tests are unchanged |

## Since the first release

Every hunk since 6679ffd that takes a line out of a test was read, with the changes to the lab's checker and to the simulator's checks of outcomes, pledges, progress and messages.
The old forms were mostly not run, since the protocol under them is gone. The scenarios' goals only became harder.

### Strict again (50eee86)

| Change | What we found | Now |
| --- | --- | --- |
| The lab's test for room took each flow's own busiest 5 s | Slow flows peak at different times. A thousand of them, at 80% of a link's room, were excused | All flows are taken in the one stretch in which they offered most |
| The same, for a flow that had lacked a path | Its messages of a whole expiry were due in 5 s, even if the path had been back for 25 | They are spread over the time for which it has been back |
| The simulator excused a failed round if any other host had claimed the slot | That included claims behind the opener's own | Only where a rival's claim is the best |
| It excused a twin alarm if the first motion left a full disk | The argument needs the clock to go back too, and the excuse did not ask | Only for a host whose clock was set wrong |
| The intruder's tests let an opener wait for its turn | For a minute, and not for two turns | Two turns |
| `TestSlowThinkersFloodNothing` cut the think time from 1,200 ms to 600 | The old claim is no longer the design: a listed voter floods its reply once it has it. But nothing bounded that | A second test has the old time, and allows one flood for each reply over 600 ms |

The system passes all six, the simulator's two on 6,000 schedules. The stricter test for room has not been run on real hosts here.

The test for room was not yet exact. It placed flows greedily, and it counted the flows of hosts that are down as load. Both could only excuse, so what it called owed did fit in half of each link.
A flooder is allowed one origin's share and no more, which is right.

### Left as they are

| Change | Why it stands |
| --- | --- |
| A false share of a certificate no longer convicts | A real loss of a proof, but a bare share convicts nobody by design, and small replies need that. A false ballot still convicts, the round is still on time, and the sender is left out afterwards |
| Overload may flood 600 replies, not 150 | Each voter once, and none in the next period. The old limit measured trial floods, which are gone |
| The tests of scouts, direct calls, the old rota and the learner's timer probes | They went with their mechanisms. The old rota's tests demanded what let one host keep an authority. A record may now wait an eighth of a period beside a round that never ends, which is longer than before |
| A caller's floods are tested with replies of 400 bytes | The allowance is in bytes. The limit is the same |
| False records come from a voter, not the opener | Their sender is now ignored, and an opener can withhold the true record anyway |
| A new electorate calls an old slot empty after a heal | On the old voters' pledges. Without them it still does not |
| A restored message may take 4 s, not 1 | The host first waits up to 3 s for its sender's word. One second beyond that is the old limit |
| "Never arrived" without the receiver's word; `Tolerates` equal to f; a proof sent to the mail port | The old tests asserted the faults |
| The witness is given the overload signal, not pauses | The detector has tests of its own in `pace` and `loop` |
| `Decide` goes on after a lost answer | It does so only past slots that are certified or empty. The cases in which it cannot know remain |
| A smaller oversized body, a stranger with no credential, a sync before a crash, the dropper's order of openers | Each still reaches the rule that it tests |
| The lab owes no slot that is another host's turn | That is the definition. A refusal excuses only the one slot that it claims, and `rounds.starved` bounds the rest |
| The lab falls back on earlier manifests for "cannot judge" | Never for "invalid". It matters only if a term had no certificate when the run ended |
| A readmitted host owes no outcome for what it heard before | Its key and disk are new. Any other hearer still owes it |
| The simulator takes "archived" for a tally read back | A new check holds that against its own archive |
| It lets a revoked sender's message be withheld, and a repeated one come late | The first is required. The second is narrower than the excuse that it replaced |
| The status test no longer reads the spare count; one example agent is silent about another feeder's order | The first reads the roll that status is made from. The second still counts every opened breaker |
| The lab credits a readmitted host with the proofs that its agent was told before | The library yields a proof once, so the old verdict was wrong. How fast that clean host gets the proof is now not seen |
| The outside check: a host that rotates its key is unhealthy for a while; a squatter's slots after the load; "archived" after pruning | A rotation is a restart. Each applies only where the plan rotates, squats or prunes, and "archived" is refused while an archiver is in reach |

One excuse of the outside check was wider than the manual. It let an id be saved twice if the first round was pruned and the second opener has lost a disk. The voters must still refuse
that unless most of them have lost their disks too. The simulator's `TestVotersSaveNoIDTwiceForAnOpenerThatHasLostIt` holds them to it.

## From b891328 to 9a22030

Every change to a test, checker, kept scenario or CI script was read, and the older ones that had no verdict. Five old tests were run on the hosts of 9a22030. The rest were judged by reading.

### Loosened at the time

All but the test of an overloaded hub have been [put back](#put-back). That one now also holds push-back to the rate in the manual.

| Change | What we found | What would mend it |
| --- | --- | --- |
| 752dc42 moves `attacks-on-thin-links` and `heal-at-a-slots-start` out of CI, into `unsolved` | Both had passed, and neither is wrong. The first says `undecided` of a vote with a winner, and in the second two honest hosts open one slot. Neither is a hard limit. CI passes without them, which does not mean that the promises hold | Fix the hosts, and move both back |
| 4ca827e: `TestFlowsThatFallBehindMoveToAPathWithRoom` needs 80% consumed, not all | The old test was right, and fails on both seeds. A sender is refused with under 3 s of backlog and 10 s to spare, though the test's other half shows that every message would arrive in time. A refusal breaks no promise, but this is a real loss | Refuse later, and demand all again |
| 4f140e9: the test of an overloaded hub offers four times the load | Its limit is a fifth of the load, so the hub may now take 1.6 MB/s, not 0.4. With the old load it fails: 1.12 of 2.02 MB/s. The old push-back was measured to be too hard, but the new test is not as strict | Bound the bytes at the old load too |
| 24497d0 removes `TestLookingForPathsDoesNotFillTheOneThatIsLeft` and `TestBurstInATricklingPathGoesAgainByAnother` | Both still pass. They did not isolate their rules, and the new tests are meant to. But they demanded that no message expires, and the new ones do not | Keep them beside the new ones |
| ff5d81b: in the lab, a compromised opener is acting until its round's deadline | That is so only if it showed a tally, and the checker does not ask. So the slot after its lone failed round is never owed. `rounds.starved` still bounds the wait | Ask whether voters saw a tally |

### These stand

| Change | Why it stands |
| --- | --- |
| The rest of ff5d81b: the opener of a round that is under way is acting | The design leaves the term open, and this is the manual's rule. The debt moves to that host |
| The lab owes no round for a standby that gave way, or for a slot that a paused standby claimed | The definition owes no slot that is another host's turn and that it asked for. The second excuse takes any fault for a pause, but is narrower than the one that it once had |
| Two ballots owe no proof if no working path led to the opener | A proof is owed once honest hosts have seen the offence. Even a short fault in that quarter of the deadline excuses |
| c2f596a: an id may be saved twice only if its opener and a quorum forgot it | Stricter, and it closes the gap noted above. A host whose agents never got the first result counts as having forgotten, which is a little wider than the manual |
| The outside check ends with 32 s of calm, not 12 | The timed checks keep their limits, and get more cases |
| `TestAcknowledgedMessageOutlivesItsSender` waits 30 minutes, not 4 s | Much looser, on good ground. Delivery after 3 s let an old disk repeat a message, which the design forbids, while it allows delay. A new test keeps 4 s for an agent with a cursor. An agent without one now waits half of the message's life if the sender's host is down, even on an intact disk |
| `TestAmbushStrikesAgainEachTimeItIsTrusted` has another mesh | It tests the intruder and no promise, and its assertions are the same. On the old mesh the intruder forces floods once in 150 rounds. Why was not traced, so the lab's ambush may be weak where voters have several ways |
| `TestOverloadedHostAddsLittleToABacklog` is gone | It demanded refusals where the receiver was only out of reach. The design asks for delay there. Refusal on a full path and under overload each have a test |
| The sender's overload test offers twice the bytes | The free rate doubled. The refused share is still bounded on both sides, and none is allowed up to a higher overload |
| The console's test proposes ten at a time, tries again after an undecided or late round, and takes such a bar to click | It tests the page, and had depended on the machine's speed. All 40 rows must now show a saved round. It can no longer notice a wrongly undecided one; the lab does |
| A stopped neighbour reads "down"; the call's vector has a new field; a test's motion takes its time from the deadline; `.ci/check-planted` has other batches | The assertions and limits are as exact as before |
| 6b17b6d: the simulator excuses no twin alarm after a full disk | Stricter. A host with a full disk now opens nothing, so a standby proposes in that test. No round is owed by such a host |
| 6b17b6d: revoking a dead voter no longer closes a slot by itself | The old test demanded a rule that can give two outcomes. A replacement must still close it in the same 5 s |

## Before the first release: loosened, and strict again

| Change | What we found | Now |
| --- | --- | --- |
| 24145e2: the simulator excused a saved slot called empty if any other host's clock had ever jumped | Far too wide: one wrong clock hid the check. Without it, three schedules in a million failed | No excuse. [Pledges](empty-slots.md) mend the fault |
| c98aacf: the simulator excused a neighbour's twin alarm about a host whose disk had been full | The alarm was false. Without the excuse, seed 783 failed | No excuse. The fault is [mended](incarnations.md) |
| f8162fe: on rings, with relays that pass floods and drop the rest, no host needs a route | 3 of 25 hosts really got no route | Since eeec4a2 the test is line for line what it was before, with the same seed, and passes |
| 3c21cdc removed two tests of flows on slow honest paths | The weakness that they showed was open again | Both are back unchanged, and pass |
| 75a73cc: a standby's first tally within 500 ms, up from 200 | The old limit was wrong, since voters now wait 200 ms for the acting host. It took 230 simulated ms | 300 ms |
| f8162fe: an explanation may list more than the silent relay | It now lists that relay's links too | Only that relay and its links |
| f8162fe: 10 and 4 random attackers, down from 12 and 6, plus an authority's neighbours | Without the neighbours, rings saw no retry at all. The larger counts pass with them | 12 and 6, plus the neighbours |

## Balance across a narrow cut

0636a0b split the test of balance when its thirty random quarantined hosts changed, and held the second draw only to "no worse than shortest paths".
6fcac73 made that `TestBalanceComesNearWhatANarrowCutAllows`. It stands: it is stricter than what it replaces, and the one limit that it does not bring back was wrong.

A separate program took the graph and the electorates, and deleted each honest host in turn. Without host 4, 256 of the 3,512 replies have no honest path to their
opener; the next host cuts off 206. They could go round it only through confined hosts, which may carry only where no other path exists. So no routes can meet 226.

| Replies through the busiest relay, at 0a90178 | Measured | First limit | After 0636a0b | Now |
| --- | --: | --: | --: | --: |
| In the period of the quarantine | 287 | 1.5 times calm: 327 | none | 327 |
| In the next | 279 | that, and 3/4 of shortest paths: 226 | 302 | 1.1 times what the cut forces: 281 |

The 1.1 is new, and fits the result closely. The calm peak has risen from 198 to 218, which widened the first limit from 297, but 287 meets that too.
The first draw keeps both of its limits, and meets one by a single reply: 230 against 231.

## Before the first release: left as they are

| Change | Why it stands |
| --- | --- |
| 6cf8d85, f2b8207: the simulator rewinds clocks, lists 32 slots and not 7, and dates its manifest | It adds a check and faults, and no excuse. Seeds now draw other schedules, so we ran the schedules of de29cd9 on the hosts of 0a90178: seeds 1 to 6,000, 232512, 234653 and 513121 pass |
| 169bf92: the rerouting tests draw flows and faults from dice of their own | That changes the draws, but hid no failure: the old ones pass at its parent and at 0a90178 |
| 5dd7439: slow voters are paused after the proposal | Stricter. Before, one test's pauses were over when its round opened. The old form passes too |
| eeec4a2, cca7acb: the packet's test vector | The format changed. The same assertions hold the new one to its page |
| ad60e26: a simulated host that restarts itself keeps its last start in memory | Only that kind of restart does. A crash still loses it |
| eb56991: the benchmark of calls was rewritten | It has no limit. It now checks each answer, where it had taken exit status 1 |
| `.ci/check-planted` does not ask the model for two new bugs | The model has neither clocks nor empty slots. Each older bug must still be caught by both |
| daace7e: a minute of losses causes 5 to 15 searches, not 10 to 30 | The longest gap between searches went from 3 s to 8 s by design. The range is as narrow |
| 24145e2: a certified failure ends a slot's rival rounds in the lab | Unresolved means no outcome, and a certified failure is the whole slot's. The checker infers the certificate from a host other than the opener reporting it |
| 3b5bda3: a twin alarm is owed only where joined hosts meet both faces | That is the definition of `twins.missed`. The checker deals links to faces in the fleet's order. Clones are judged as before |
| 3efc763, 3f86457: the lab's proofs around kills and readmissions | More offences owe a proof, and each proof is judged. Only a retired key's proof need not spread |
| fefa07f: the rolled-back voter's test waits 100 ms | Without the wait the true record arrives, and "saved" is right. With recovery switched off, the test still fails |
| `TestTamperedFloodConvictsAndTheTrueOneArrives` | Both orders of arrival; every proof must verify against the tamperer, and exactly the true payload arrives |
| `TestFloodsWithCorruptNumbersDieOut` | An exact count, a silent minute, and then floods from another host and from the restarted origin |
| The outside check's proxies find callers by netlink | No limit or verdict changed. An unknown caller is refused, which can only cost the mesh |
| 117d837: no outcome is owed where a restarted voter has over a third of the agents | Narrower, but no quorum exists besides that voter, which is a hard limit. Closing there gave two outcomes |
| cb03e73: a paused host's late request counts as the storm's | It was made during the storm |
| 55d9f0d: a host whose clock was hours ahead need not stop its term | It cannot truthfully. Progress only, and a stated limit |

## The tests of the ease

1e58c19 and 4bad5f2 added eight tests and loosened none. Each fails when the rule that it covers is taken out, and the one for a silent relay fails on
the timeouts of 1e58c19. It allows 5 s, where a like flow takes 3.2 s, and needs only one try. So it still passes if every try waits for the ease, as it did before 4bad5f2.
01deb7e added a test that fails then. It came after this review.

## A limit that only some draws meet

The rerouting tests allow a message 5 s, on two seeds. With `-mesh-seeds 12` at d001250, 2 of their 84 draws miss that: seed 3 on rings (5.9 s), and seed 11
past relays that know their victims (5.8 s). No limit was changed, but the two seeds show less than "always within 5 s". [Mail paths](mail-paths.md) has the rate on rings.

## What followed that check

The two removed tests of expiring messages are back, and the test of push-back also holds it to the rate in the manual. Three things were still looser, and have since been [put back](#put-back):

- `TestFlowsThatFallBehindMoveToAPathWithRoom` allowed refusals at a 10 s expiry. Letting a backlog take a third or a half of the expiry, in place of a quarter, consumed 99% or nearly all.
  But messages then expired in `TestFullPathRefusesWhatWouldExpireAndStaysFull`, and an expiry breaks a promise where a refusal does not.
- The two scenarios were in `scenarios/drawn/unsolved`, and failed.
- The lab's `mightBeSaved` was unchanged.

Two tests of the commands each failed once in a full run, and were changed. One exported a round from a voter the instant that its opener had it, and now waits for that voter. The other wanted the slots
before the network's start to read `empty` at one instant, just after two voters were paused. It now waits for that, since `catching up` is a true answer meanwhile. We did not trace why it lasted.
An independent reading found those two as strict as before. It did not accept that the outside check's wide runs left CI: they find real faults, and belong there once those are fixed.

## No refusal for overload

The rule went, and so two tests of it were replaced. `TestOverloadedHostSlowsItsAgentsAndRefusesNothingThatItCanCarry` wants every message consumed, where its forerunner wanted 30 to 50% refused.
`TestRefusalHoldsUpNoLaterBatch` gets its refusals from a full path, and now also checks that there were some.

`TestRevocationIsNotDraftedBehindAManifestThatPublishMayRefuse` wants a draft that asks no host to pass, since that refusal was undone ([SA1](bugs/SA1-refused-manifest-holds-up-a-revocation.md)). A second reading found it weaker by just that guard.

## Read by one more reader

| Test | Change | Verdict |
| --- | --- | --- |
| The desk's drawn shifts | A breaker that is open by name and in a step is closed by name after the restore | As strict: every breaker must still end closed |
| `.ci/check-field`'s cases of a full disk | On a busy disk their rounds of 100 ms fail, and one archive met a slot that was still being closed. So they repeated it for 60 s, or 180 on a busy machine | **Was too wide.** Any failure was tried again. That hid a slot that never closes, since an archive goes past it after 30 s, and only that run exits 1. Now only a stop at a slot is tried again. The three cases pass on busy cores |
| `fifty-forgers` | The floor of `rounds.owed_share` went from 0.3 to 0.2 | **It was weaker, and is 0.3 again.** The scenarios' rule is to report a seed that falls below, and run another. As written, seeds 1 to 5 owe 0.33, 0.25, 0.73, 0.47 and 0.72, by `check.OwedShare`. The plays that fell below had 8 and 4 authorities, not 40 |
| `.ci/check-planted` | After 200 seeds, a short test of the changed package may catch a bug | **Weaker, and it stays.** Such a catch shows no symptom, so a test that fails only because the bug shifted a timing would count. And it says nothing of the simulator's checkers. The sound build must pass that test, and a bug that no test catches still gets 20,000 seeds. Without the help the step takes hours after each change to the protocol. `--record` is the old form: run it before a release |

## Version 8

A model that wrote none of these changes read each test, checker, scenario and step of CI that has changed since 90591010. A verdict comes from reading, unless it says "ran".
No scenario file changed, and nor did the lab's checker. One case that had passed is now an expected failure, of KW6.

| Test | Change | Verdict |
| --- | --- | --- |
| The schedules' queue: its faults | It also draws a lost disk or a move, urgent proposals, named slots, double tries and lost refusals | Harder in kind, but **it was thinner in the old faults, and has them all again.** Two draws in five went to the new ones, and after the first of those did nothing. Ran: of CI's 909 such seeds, three failed in the thinner form and two in the full one. Seed 7067 is in the next row. The others showed [OP2](bugs/OP2-order-of-named-slots-is-lost-with-a-disk.md). All 909 now pass in both forms |
| The schedules' queue: its check | It ranks by first try and by named slots, and forbids refusing an agent's last | Stricter, but it raised a false alarm on seed 7067. It moved back a proposal that had been passed, and whose refusal was yet to come. Such a one now keeps its rank, and so may not be saved later. A model-run second reading agrees: the excuse needs a later decision that has had a round |
| The outside check's `gets-slot` | It excuses a routine proposal that was `aborted` beside an urgent one which got a slot | A new excuse, which RV22's fix needs. It takes that code and that overlap, on one host |
| Its `queue-order` | A passed proposal may no longer open at all | Stricter |
| The relay's tests of fences | Their mesh grew from 256 hosts to 300 | **It had left the edge, and is 256 again.** Ran: they pass. Only the new test of detours needs 300 |
| `TestRetryNeverFollowsALaterProposalUnlessItsCallerWasTold` | Now `…ThoughItsRefusalIsLost`: both retries are refused, and a new id opens | Stricter. The old one demanded IM2 |
| `TestUrgentProposalCostsAWaitingOneNothingAndKeepsItsRetry` | Now `TestUrgentProposalKeepsItsRetryAndWhatItPassedIsRefused` | As strict. The old one demanded RV22 |
| `TestProposalsOpenInOrderWithUrgentOnesFirstAndTheQueueIsBounded` | The urgent ones come from a second agent | As strict. Its demands are the same, and the row above has the one agent |
| `TestVoteHeldForASilentAgentIsWaitedForOnlyIfItCanBeInTime` | Now `TestVotesHeldForASilentAgentAreWaitedForOnLongPaths`: at 220 ms it wants a winner, and allows it to be late | That is d3151040's demand again, and the old one demanded RV1. At 100 ms it must still be in time. A model-run second reading finds it stricter in the verdict and **looser in time** at 220 ms. The manual says that such a retry may be late, and [KL1](bugs/KL1-slow-steps.md) has late rounds on slow links |
| `TestBallotsBehindALateAbstentionAreWaitedForWhileTheLaterStepsFit` | It has 10 voters again, beside 11 | Stricter |
| `TestVoterThatWasGoneLastTimeGetsNoTimeThatSlowStepsNeed`, `TestCloseVoteThatFloodsCarryCountsTheirWaveAndEndsInTime` | They wait two and three periods for the result | As strict: a late one still fails |
| The tests of a heavy voter, of a tight mesh's closers, and of regions | Their stories became helpers | The same numbers. The harder old cases are back, as expected failures of K13, RV5 and KH4c |
| `TestCopiedLockLendsStolenKeysNoSay` | It plants its row through the host | As strict. The host would no longer have seen the row |
| `TestFollowerThatIsGivenEachLongOverdueFailureGetsNoError` | It must pass, at eight moments | Stricter |
| `TestGapForLongOverdueFailuresHidesNoOutcome` | It gets its error with an old cursor. One of eight moments must show it | As strict. The old one needed FW1, and each outcome is demanded at all eight |
| `TestOrderComesOnceBothClocksAreRightThoughNoVoterHadToldTheTime` | It must pass, and its host can ask the voters | Another story, but a truer one. It also forbids the order if the voters' clocks were just set |
| The tests of XE9, RA2, KH10 and SU5 | They are no longer expected to fail | Stricter |
| `TestOverloadedRelayFailsNoTestForAHostWhoseAnswersAllWaitForIt` | It wants no suspect, where it wanted the honest relay listed once | Stricter. Ran: without the listing for excuses, `TestRelayThatKeepsExcusingItsLossesIsNamedAndNeverConfirmed` fails |
| `pruneAgain`, the schedules' `prune`, and `TestStepOfAllClocksDeletesNoTallyInForceAndForgetsNoID` | They name the slots that were shown before | As strict. The old calls relied on LO1 |
| `TestSagThatDeepensIsAskedAboutAgainAndOneThatStaysIsNot` | Now `TestSagIsAskedAboutAgainOnlyIfItDeepensOrItsShedHasExpired` and `TestLastingSagIsOneEventUntilRepeatAfter` | As strict for the new rule. The repeat is timed to 2 s, and a pulse is not repeated |
| `TestShedThatNoProposerHasMissedIsOrderedAgainUntilItIsFinishedOrItsSagEnds` | Now `…UntilItsSagEnds`: three repeats in a lasting sag | As strict: the count is exact, and each breaker still trips once |
| `TestProposerWhoseOwnClockIsWrongAsksOnceInASag`, now `…WhileAShedIsInForce`, and the tests of next sags, proposals and restarts in a sag | They demand silence for up to 30 s, not a minute | Shorter, as the new rule needs: a shed lasts 30 s there. A model-run second reading agrees that a minute cannot come back, since a lasting sag must be shed again. But three tests looked at only 10 to 25 s of the shed's life. **They now go on to its end,** and pass |
| Two tests of a restore that waits, and `TestSagThatReturnsAfterAnotherAuthoritysRestoreIsProposedAgain` | Their first sag ends sooner, or gets an automatic shed | As strict. What they demand afterwards is the same |
| Three tests of switching by name beside a command that may yet show | Not done 20 s later either, and done after fresh commands | Stricter. The old ones demanded KN4 |
| The gateway's bench, and the lab's utility | Their manifests are dated now | Easier, as KN5's fix needs: a young network waits for no recap. An old one is left to KN5's own tests |
| `TestCoilThatTripsAndClosesStopsNoStaging` | Now `…StopsTheStaging` | Stricter. The old one demanded IO10 |
| The desk's three tests of version 6's count | Two tests of passing over such gateways, and of refusing a shed | They went with that count. Today's has their stories in `TestStuckBreakerThatFillsTheLimitIsMadeUpForWhoeverSeesASag`, `TestRotationAtItsLimitGoesThroughAllFeedersWithNoSecondPerson` and `TestUnreleasedFeederThatACrewHasOpenedIsNoPartOfALaterOrder` |
| `TestFeederThatHasLeftTheTableIsNotReleasedAndHoldsUpNoShedInASag` | 20 MW are off for 20, not 30, and it awaits the make-up | Stricter. The old one demanded ID10 |
| `TestAnotherAuthoritysResumeMakesNoSoundFeederReadAsFailed`, and the commands' `answerThat` | Their stand-ins say `barred` and `signs`, as gateways do | As strict |
| The judge of the desk's drawn shifts | A resume no longer halts an order by itself | Stricter: such an order must now be met exactly. The old judge demanded RV20 |
| `TestFleetOfVersion5Switches…` and `TestFleetOfVersion6Switches…` | One `TestFleetOfVersion7Switches…`, with the same load | As strict for the one switch that is left. **Narrower:** its stores and gateway states were never written by version 5 or 6, as a fleet's may have been |
| The stand-in releases, and the test of two protocols | Their formats and protocol have higher numbers | The same stories |
| `TestTheRiskOfAChangeComesBeforeTheRest` | Its links have a rate | As strict. A thin one is now a risk, and has its own case |
| The tests of denied calls, of `open` and `close`, of points, of an unwired feeder, of a new disk's receipts and of alerts | Each has one more demand or case | Stricter |
| The rigs of DNP3, Modbus and MQTT, and the helpers of `prune` and `incident` | They can do more | No old story changed |
| Drawn scenarios | They start under a second manifest | Harder, with the same draws |
| The gateways' drawn nights | They are new. CI's leave out the kind `old-reports`, and their dispatchers acknowledge the tie and retired feeders before the last order | No older test is weaker. Their judges were not read |
| `.ci/check-planted` | Any test of the package may catch a bug after 200 seeds, not only a short one | **Weaker, and it stays.** Tests that were short would else have dropped out, but long ones now count too. The ceiling of half stands. Two bugs moved with their lines |
| `.ci/tests`, and the tests that became `Slow` | It names the slowest tests when it fails | The bound is the same. `check-slow`, `check-long` and `check-race` run them all |
| `.ci/run` | Linters run first. Steps that only compute leave a quarter of the cores alone | No step or limit changed. Steps on the real clock are starved less often, so they will find less by chance |
| `.ci/check-alerts`, `check-dnp3`, `check-fleet` and `hunt` | Downloads moved to `.ci/fetch`, and there are more cases | As strict |
| The outside case of KN23 | It checks by the clock that the host started in time | As strict. The old check demanded the bug's date |
| The outside case of a moved dispatcher | It waits 35 s for the sag's shed to end | The same verdict. It no longer restores just after the move |
| The outside case of the feeder that is off longest | It sleeps 30 s, where it awaited a second turn and then 14 s | The same verdict. That turn was ID16 |
| The outside case of IO7 | It goes back to version 7, and wants version 6 refused | Stricter: it adds an opening by name and a stand-down. The old one accepted a refusal too |
| Two tests of a moved receiver's messages | They demanded the gap of TA2, and now demand the message | Stricter. A model-run second reading agrees |
| `.ci/check-actuator`, without the listing of past slots | A first start now finds its orders by other paths too, so the case that must fail is the order that a host never reports | The same safeguard is taken out. A second reader has since agreed |
| The schedules' judge of an agent's order | A named slot changes no rank across a decision that names none, as in [LP3](bugs/LP3-refused-proposal-lets-an-older-one-be-saved-last.md) | It demands the order of arrival there, where it demanded the reverse. A second reader has since agreed |
| `TestPlainCallsLoseAndRepeatNothingWhenTablesOverflow` | A letter counts as taken when `Send` takes it. It needed a receipt too, which a new disk now withholds | It follows every letter that it did, and more. A second reader has since agreed |
| `TestMessagesOnAThinLineLeaveMostRoundsTimeToSpare` | It is new, for [KL1](bugs/KL1-slow-steps.md), and demands three quarters of its rounds in time | No older test is weaker. `TestMessagesOnAThinLineMakeNoRoundLate` demands all, and is expected to fail |
| The desk's stand-in gateways, and the nights' reports of version 7 | The first say `explains`, as gateways do, and the second do not | As strict. No story or judge changed. A second reader has since agreed |
| Three tests of the console's lists of hosts, and the desk's test of a resume | They await commas between the names, and the advice that follows a resume | As strict, and stricter. The old ones demanded [IV11](bugs/IV11-times-lists-and-advice-on-the-console.md). A second reader has since agreed |
| `TestFlowsCrossRingsInTimeWhateverTheSeed`, the expected failure of [KL3](bugs/KL3-slow-past-droppers.md) | It has 100 flows and 14 droppers, for 40 and 8, and begins with seed 4. A change of timing had redrawn its seeds, and it found no failing one in its 10 minutes | Stricter: more flows past more droppers, with the same limit of 5 s. The passing test of rings keeps 40 and 8. A second reader has since agreed, since M2 owes these messages: links have no cap, and only flows with an honest path are judged. In seed 4 the slowest takes 1.4 s with no dropper, 7.1 s with them, and 12 s if only those 82 flows send. A heavier case fails more easily, so it will not show a fix of the lighter one |
| `TestModbusWithPymodbusAndMbpoll` | It waits until the gateway has confirmed the last flow order, before it kills the server | Stricter, and the old one was wrong. An earlier try could have written the same value, so the kill could leave a second order missed. The kill and the counts are the same. A model-run second reading agrees |
| `TestMessagesHaveTheirPublishedEncoding` of calls | A call has one more byte, which marks a sounding | As strict. The bytes are those of [the reference](../spec/routing.md). A model-run second reading agrees |
| The expected failures of LG8, LN9, LN11 and LW3's first try, and `TestCloseOntoAFaultNeedsAttention` | The first four must now pass, and the last goes on to an `acknowledge` | Stricter. No story or judge was eased |
| `TestMessagesWithRoomArriveBehindAFlooderOnThinChains`, the expected failure of [KL2](bugs/KL2-messages-refused-with-room.md) | It has two more seeds, since its five had come to pass by a change of timing. On 14 fresh seeds, 310 owed messages and 14 rounds are missed, and 199 and 20 by 8671e1ed | Stricter: it keeps every old seed, and the same judge. A second reader has since agreed, and ran it: seed 4 refuses 45 messages that M2 owes. The first failing seed ends the test, so the other six are only a reserve, and a fix must pass all seven |
| `TestRevocationIsNotDraftedBehindAManifestThatPublishMayRefuse` | It demanded that a revocation be drafted at a host that hears no neighbour, which is [WO4](bugs/WO4-revocation-passes-when-the-host-cannot-tell.md). Now that takes `--even-if-voting-stops` | Stricter: the old demand stays under that flag. A second reader has since agreed |
| `TestRestagingKeepsTheNewestFileThatTheOldGatewayCanRun` | The old gateway is now version 7, so the key that it cannot read is `health.blind`. With `closer` the test demanded [WO2](bugs/WO2-way-back-puts-back-the-file-of-version-6.md) | As strict: a new test demands that version 6's copy is kept too. A second reader has since agreed |
| The console's tests | They wait for the console's port before the browser opens it. One was once refused there, among full cores. They had waited only for the API, which we take for the cause | As strict: no demand changed, and a port that never opens still fails. A second reader agrees, but **the cause is not shown.** The race is real, since `serveAll` opens that port last. Yet Chromium's whole start lay between the two steps. The port also closes at each new incarnation, as after [a stall](bugs/CT9-console-tests-hang-after-a-stall.md), while the API's socket stays open. The wait does not cover that, and `TestAnIdleAuthorityWhoseHostsAreBackIsNotCalledStopped` has no wait |
| `TestStuckBreakerThatFillsTheLimitIsMadeUpForByGatewaysOfVersion6` | It went with version 6's count. Its successor had only today's gateways, and only a sag | **Narrower, and it is back** as `…ByGatewaysOfVersion7`, with the same numbers. Ran: it and the next two pass, and fail if the desk takes version 7 for version 6. Their stand-ins differ from today's only in lacking `explains`. A model-run second reading finds the same body |
| `TestRotationAtItsLimitGoesOnThroughAnUpgradeOfTheGateways` | Its successor moved no gateway on, and did not look at the second desk | **It had lost both demands, and is back** under its name, from version 7. A model-run second reading finds the same body |
| `TestFeederThatVersion6CountsAndACrewHasOpenedIsNoPartOfALaterOrder` | `TestUnreleasedFeederThatACrewHasOpenedIsNoPartOfALaterOrder` has the same steps and demands, with today's gateways | As strict for those. It is back for the older ones, as `TestFeederThatVersion7Counts…`. A model-run second reading finds the same body |
| `TestFleetOfVersion6SwitchesToThisBuildAndBackUnderItsOwnLauncherAndLosesNothing` | `TestFleetOfVersion7Switches…` has its whole body, from 90591010 | Stricter: the gateways also move on while all is shed, and must then restore. A model-run second reading agrees |
| `TestFleetOfVersion5SwitchesToThisBuildAndBackUnderItsOwnLauncherAndLosesNothing` | The same successor | As strict for the switch. It also demanded that version 5's permits be left to a crew, which is [EL5](bugs/EL5-upgrade-ends-the-permits.md), and shed once more on the new gateways. Version 7's permits must hold. No test now opens the store of a host that ran version 6. A model-run second reading agrees. The product now refuses both old switches, so neither test can come back |
| `TestGatewayWhoseClockIsHoursFastObeysAShed`, the expected failure of IG5 | It must pass, and its bench has voters that tell the time. So have the nights | It must now pass, but a second reader notes that its story has changed: with voters that tell no time, as those of version 7, the shed is still missed. The other tests of clocks keep voters that do not |
| `TestOnlyAStepsTripWaitsForASlowDiskAndOnlyForAMoment` | It became `TestOnlyAStepsTripWaitsForAHungDiskAndOnlyUntilThatPages`. A dispatcher's trip on a hung disk has 2.5 s in place of 0.26 s, and the disk must page | Looser in that time, which is the cost of the fix of [LW3](bugs/LW3-crash-at-a-trip-sheds-one-too-many.md). A sag's trip is judged more strictly. A second reader confirms that it is looser. A model-run second reading measured 2.37 s, so the old demand is not met. On a slow disk it takes up to 5.6 s, which is the open bug [ZL1](bugs/ZL1-slow-disk-holds-up-a-dispatchers-trip.md) |
| The schedules' judge of one agent's order | A decision that is saved by a round which had opened before its agent named an earlier slot for another keeps the rank that it had then | As strict, and the old one was wrong on 7705626: no host can put behind what has opened already. A decision that is saved by any later round is ranked as before. A second reader has since agreed |
| `TestLivingProgramLosesAtMostOneTryToANewerOne` | A batch with no session, on a new connection that a newer one has passed, must be sent back, and is then taken on that connection | The old demand was [WR2](bugs/WR2-same-text-passes-for-a-repeat.md): the host cannot tell that batch from a dead program's. So it is stricter on order, and weaker on tries in two of its eight variants. A second reader has since agreed that the old demand was wrong. It is now named `TestLivingProgramGetsPastANewerOneOnItsConnectionOrInItsSession`. A model-run second reading agrees on the second refusal. The old form demands that the host take the very call that a dead program makes, so it cannot come back. The changelog says how to send again |
| The second expected failure of [PS3](bugs/PS3-message-sent-again-gets-a-gap.md) | It puts an image back, in place of a new disk | The old story gets no `queued` now, and is an ordinary test: `TestNoMessageIsQueuedUntilEveryNeighbourHasNamedTheLivesThatADiskLacks`. A model-run second reading agrees |
| The tests of [UA10](bugs/UA10-late-old-host-makes-a-false-gap.md), and its expected failure | The sender's host loses its disk, where it only restarted | Harder. With its disk it now remembers the session, so they would pass whatever the old host did. The old story is an ordinary test. A model-run second reading agrees |
| The console's tests, again | `browsertest.Open` waits out a closed port for all of them, in place of the wait that most had | As strict: an HTTP error is not tried again, and the page that loads is judged as before. Only the faults of a page whose script got no answer are dropped. A second reader has since agreed |
| The tests of earlier releases | They also open networks of d3151040 and 90591010, so a store of version 6 is opened again. The second has stored format 6, and two proposals that wait | Stricter. `incident` must still say "may lack proofs" of the five older archives. Of these two, which note whom their host heard, it must say so only in a report on that host. A second reader has since agreed |
| `check-wide-1` and `check-wide-2` | CI has 8 cores now, and runs them only on 32, or if they are named | The same runs and checks, but no longer in every CI. They took 2,500 to 5,100 s of processor time each, within about five minutes of real time. A model-run second reading calls that **looser:** on fewer than 32 cores nothing takes their place, and CI only prints that they were left out. It could not run them |
| `tooltest.ExpectFailure` | Its process may take 30 minutes, for 10 | As strict: that limit only detects a hang, and the test now shares a quarter as many cores. A model-run second reading agrees: a process that runs out of time prints no `--- FAIL` of its own, and fails the test |
| `TestMessageForAMovedReceiverWaitsOnlyForTheOldHostsAnswer` | With the old host down, the message must come within 4 s, for 7 s | Stricter. A model-run second reading agrees |
| `TestOrderByHandSucceedsOnlyIfItsBreakersStandAsOrdered` | In the story "a close works" the gateway reports the close as done, where it was only sent | The old demand was [WY4](bugs/WY4-close-is-called-done-too-soon.md): status 0 for a close that has not been seen to hold. `TestCloseByNameSucceedsOnlyOnceItHasHeld` demands 1 for that report. A model-run second reading agrees, and saw the new test fail without the fix |
| KL2's expected failure, again | A seed with only a late round still fails it, but no longer ends it. After the fixes of messages, seed 4 missed nothing, and seed 2 had a round of 2,087 ms before any seed had missed a message | None of its seven seeds missed a message, so it has four more, and keeps those. On seeds 101 to 116, 11 miss messages and 11 have a late round, and with 53d15773 10 and 9. Such rounds are [KL1](bugs/KL1-slow-steps.md). A model-run second reading agrees, and ran it. No seed went, and the symptom is still a missed message |
| `check-schedules` | Seed 833 is an expected failure now, and seed 10,001 takes its place. It runs two batches | Undone: [WC6](bugs/WC6-undated-ids-are-refused-after-disks-and-handovers.md) is fixed, and it runs 1 to 10,000 again. A model-run second reading finds it so |
| The nights' judge | A hold outlasts a crew's close (3301674). A feeder may count either way once the order has released it to a sag's shed (3301580, 3301621), or if an earlier order's has left the table and cannot be read (3300742). At dawn SCADA also closes a tie that has read open ever since an order's trip (3301554) | The old judge differed from the manual in each. The first is stricter on closes. A model-run second reading finds the hold and the feeder that has left the table in the manual, and no wider. The tie is a change of the story, and is closed as all other breakers are. **The manual did not say** that a feeder which is released to a sag's shed counts no more, and its second rule read otherwise. It ran both seeds without the excuse, and accepts it: the end is that of a sag which comes before the order. The manual now says so. The excuse is a little wide, as it does not ask whether that gateway got the shed |
| `TestNoDisputedClockAtTheReceiversRebootEndsAMessageEarly` | Its case "it is fast, and hears no other" became an expected failure of [KW6](bugs/KW6-clocks-at-a-restart.md), in 6fc8b405 | **Looser, and it had no row.** That part of the fix was undone, since it held up live messages. A model-run second reading finds the same story and demand, and the known issue names it |
| `.ci/check-race` | The console's tests run apart, ahead of the others | It had no row. A model-run second reading finds the same packages and limits. Fewer tests run at once, so it finds less by chance |
| The 11 tests of 90591010 that are gone or renamed | Each has a row above | A model-run second reading listed them anew by name, and compared each with its successor. It differs from those rows only where they say so |
| `TestHostThatPrunesSettlesTheUnusedSlotsOfARetiredAuthority` | It was an expected failure with one run of `archive`. It now has two runs, and must pass | [EL4](bugs/EL4-retirement-leaves-passed-slots-stranded.md) left the slots open for good, and the test still fails without the fix. On an archiver one run must still do. A model-run second reading finds it **looser by one run,** and accepts that: meanwhile the list says that those slots are open, and the manual says to run again |
| The nights' judge, again | A renamed feeder has left the table too (4400008). A trip is no surplus if a table was signed while its step's round was open (4403188) | The first is the manual's. No desk can plan by a later table. A model-run second reading ran both seeds without them, and accepts both. Both are **looser,** and the second a little wide, as any manifest counts |
| The stories of `consumeAndRestart` | The receiver's new host has no room for a witness at the move, except in the new test of that | It would otherwise remember the session, and the older tests of [UA10](bugs/UA10-late-old-host-makes-a-false-gap.md) would pass without their fixes. Their demands are the same. A model-run second reading agrees, and ran them. The expected failure now needs that too, as its known issue says. Undone, with its fix: the test is as it was |
| The expected failure of [WR6](bugs/WR6-old-host-keeps-a-finished-message.md) | The message that waits has 20 KiB, for 7 bytes | It had no row. A model-run second reading ran the old story, which now passes. The ordinary test in its place is as strict: it too looks 15 s after the expiry, and also wants the rest back after a lost disk. Undone, with its fix: the test is as it was |
| The expected failure of [ZN3](bugs/ZN3-order-trips-an-unseen-close.md) | The desk loses its disk, where it only restarted | It had no row. A model-run second reading finds it stricter: the old story must now pass, with the same steps |
| The expected failure of [ZG2](bugs/ZG2-ended-hold-comes-back-with-its-feeder.md) | It waits 5 s between SCADA's opening and the move back | It had no row. A model-run second reading finds the same symptom and demand. It ran both: the old form showed the bug in 5 runs of 6, and the new in 20 of 20 |
| The expected failures of ER5, WC5 and WC6, and WA2's of 513 sessions | They must pass | They had no row. A model-run second reading finds them stricter. ER5's also verifies its report. WC5's is the same story, and a harder one is expected to fail. Seed 833 is among those that once failed. WA2's has the same 15 s, and also runs with 9,216 sessions |
| `TestDaysSlotsAreReadForTheFirstRefusalOnly` and `TestDeadVoterDoesNotHoldUpEachPageOfADay` | The first is gone. The second is `…OfALongRun`, with two hours of slots | They had no row, and came with a first fix of WC5 that read a whole day. A model-run second reading finds that **looser:** no test now shows that a second refusal reads no page again |
| `TestGatewayThatIsStoppedWhileItsDiskHangsRunsUntilThatAnswers` | It polls for the gateway's read, where it blocked | It had no row. A model-run second reading finds the same demand. A gateway that ends early now fails it, where it hung |
| `.ci/check-race`, again | The test of an agent's share runs alone, on all threads. The rest take turns, fewer at once, at a higher priority and with no `vet` | It had no row. A model-run second reading finds the same tests and limits, and the skipped name is only in the package that runs it. It is **easier** for that test, which no longer runs on one thread under the detector. The cause is [in the journal](bugs/ZS17-ci-starves-tests-on-the-real-clock.md) |
| `.ci/check-slow` and `.ci/run` | Half as many packages run at once. Steps have other priorities and bookings | They had no row. A model-run second reading finds the same steps, tests and limits. The four newly listed steps ran before too. The load is lighter, so they find less by chance |
| `.ci/check-planted` | Twice as many hunts run at once, with no debugging data. Its tests may take 30 or 60 minutes, for 10 | It had no row. A model-run second reading finds it as strict: a bug counts as caught only by a `--- FAIL`, which a timeout does not print. Seeds and counts are the same |
| The expected failure of [ZN13](bugs/ZN13-orders-after-all-clocks-go-back.md) | A story of the desk alone takes the place of night 5502013 | It had no row. A model-run second reading finds the same demand, and now a control. It is narrower, since it has no real gateways |
| The control room of `e2e/field` | It also waits for a screen that is sure, as [ZS18](bugs/ZS18-test-orders-before-the-voters-have-answered.md) tells | It demands more of the start, and the same of the rest. No second reader has checked this row |
