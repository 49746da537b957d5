# KT7: tests failed now and then

State: fixed

Found in the logs of earlier runs of CI.

**`pruning_helps_though_others_took_the_reserve`** failed 3 of 8 runs on a busy machine, on its last line. It is about a host that must make do with part of its reserve of 16 MiB. Pruning freed about 15 MiB, which was sometimes enough for the whole.
The host was right both ways. That line has moved to `host_makes_do_with_part_of_its_reserve`, whose reserve is 48 MiB. It fails if a host accepts nothing but the whole.
Its set-up had a second race, seen in 1 of 2 runs: the host got over one failure and met another while the script waited, so others never took what it gave up. The disk must now be full at the end of that wait. Both cases then passed 2 of 2, on a busy machine.

**`attacks-on-thin-links`** is simulated, so it gives one result for one build. It passed by 7 ms at f74d572, failed in each build for an hour after endorsements were synced ([FH10](FH10-one-id-in-two-slots.md)), and passes again since a first start sends fewer requests.
That is a new draw and no cure: the cause is [KL1](KL1-slow-steps.md), where three fixes were tried. The scenario is unchanged, and stays in `.ci/check-drawn`.

**`link_of_24_kbit`** had failed for a fault that was then fixed. It was not looked into again.

Two more failed once each in a full CI run. `name_servers_die` started a host again while the last process was still closing its store, and now waits for it.
The console's test wanted a relay to be `ok` on a machine that stalled, where `suspect` is true too. It now wants `ok` of the host itself, and either of the relay.

## A refused run, and a search

Single tests were run some 2,800 times on busy cores, with their processes stopped for 2 to 8 s, throttled, or on a disk that hung. A part of them ran under the race detector.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestOneConsoleCoversAllAuthoritiesTheirHistoryAndAPhone` | Under the race detector a round took over 6 s, so its tally had expired, and the test did not put the motion again. The minute in the log was the test's own wait for that row | Its tallies last 10 minutes, and only the authority whose round must fail has a short deadline |
| `TestPersonAtAShellVotesExportsAndVerifies` | The product: [KT9](KT9-start-makes-a-suspect.md). The test is unchanged | |
| `name_servers_die` | The link could come up by h2's dial before h1 had its first answer | Only h1 can dial |
| `TestProposalThatTimedOutAtAPausedHostNeverOpens` | A tally of its set-up had expired | `hosttest.Win` puts such a motion again, for all tests that need a winner |
| `TestArchiveTakesAnOutcomeThatComesAfterItsSlotWasArchived` | It took a failed try's row for the tally's | It waits for the tally's |
| `TestArchiversKeepWhatTheVotersPruneByThemselves` | `decisions` said truly that no quorum had answered yet | It asks again |
| `TestDecideGoesOnWhenItsHostRestartsWhileTheProposalWaits` | Seen once, and not traced: one listing just after the restart had no saved slot. The round can end before the restart, and the host may then not know its outcome yet | It waits until the host gives an outcome for that slot, which must be the tally |
| `TestDecodedCallsThatWaitCountAgainstTheirAgent` | It could hold up the loop before the API had started | It makes a call first |
| `TestProposalGivenUpWhileItWaitsNeverOpens` | The host stalled through the slot | If nothing opened in it, it takes another |
| `TestReceiverGetsAGapForWhatExpiredWhileItsHostWasDown` | A message of 8 s expired while the disk hung | It lasts 20 s |
| `TestNetworksOfEarlierReleasesLoseNothingAndVoteAgain` | All its steps shared one minute, and 36 hosts ran at once with deadlines of 1 s | Each step has a minute, and 18 hosts run at once |
| Five tests of `e2e/field` | On two cores that other programs had taken, no round met a deadline of 500 ms | Their deadline is 20 s, or 3 s in the two tests that need an order to end soon |
| The tests of `lab/machines` | Requests timed out after 2 s | They have a minute |

The waits of `.ci/check-field` now count a clock that stops when the machine does.

## The fake clock

Hosts inside a test, and the links' tests, now run on [a fake clock](../ci.md), with the true deadline and no second try. Time limits on real processes count only under `.ci/run --idle`.

Thirteen steps of CI then ran with their processes frozen, on a machine with a load of 100 to 400. [ci.md](../ci.md#frozen-processes) has the seven causes that this found, each of which is mended. A fourteenth step failed for a fault of the product, [ZP2](ZP2-listings-of-pruned-slots-never-complete.md).

**What may be left.** These depend on the real clock by reading, and none failed in that run. The earlier releases' stored manifests have a deadline of 1 s. Some tests give a Modbus device 500 ms.
The grid's sheds last 1 s, and the guide's first vote has one try. Each needs a stall that begins within one round or request.

**Cost.** Tests with longer deadlines no longer show that their rounds are quick, and a test that hangs takes longer to fail. [Changed tests](../changed-tests.md) lists what each lost.

`TestAnAgentWhoseBallotTheTallyLacksIsNamedAndNotSaidToHaveTakenPart` timed out once, and in none of 70 further runs. Our first guess was a host that refuses the motion.
But if a voter is 3 s late, the tally has the silent agent's ballot, and the panel rightly names nobody as lacking. Holding up one host showed that in both of two tries. The test now waits for a round without that ballot.
