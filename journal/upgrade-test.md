# An upgrade test that does not age

**Problem.** Folders that the first release wrote must work in every later one. Much of what they hold is tied to a date: messages expire
within a day, and what a restarted host may do in a slot depends on how long ago that was.

| Option | Verdict |
| --- | --- |
| Build the old commit in the test, and write the folders afresh | Needs the history and old dependencies wherever tests run, and takes 20 s more |
| Keep the folders, and run `qmesh run` on them | After a day the messages have expired, and the test no longer shows that they are delivered |
| Keep the folders, and run the same hosts in the test's process with their clocks shifted | Chosen. Two runs, 3 s and 400 days after the stop, are the same on any date |

The commands in the test are the real binary, on the hosts' sockets. The folders were copied from running hosts, so their write-ahead logs are
as a kill leaves them. Only one host's message log is kept, since the logs do not compress. All of it takes 227 kB.

Seven hosts are the fewest that show everything. After an upgrade all have restarted, so each needs a quorum besides itself to
close the locked slot, and one is quarantined. With five, the slot rightly stays overdue.

The old commands and the old example agents were also run by hand against new hosts, on a network that old hosts had been running: every command
gave its usual answer, and the old `qmesh verify` accepted the new hosts' export and archive.

## Version 2

The second network is written by the same steps, with four more rounds, and takes 336 kB. Its amounts, one saved and one locked, win on three votes
of seven, which only version 2's median allows. One undecided tally is three to three with a host missing, which a new round would call inconclusive.
So counting any of them by today's rule fails the test.

## A fleet of version 5

Stored folders cannot show a switch, so a test, now `TestFleetOfVersion7SwitchesToThisBuildAndBackUnderItsOwnLauncherAndLosesNothing`, builds the released commit.
Seven hosts and four gateways of that build prune their history, quarantine a voter, and rotate an order. The hosts then switch forth, back and forth, under a round each second and a stream of messages, and each build leaves a message waiting.
After each switch the same order must go on opening and closing breakers. Last, the gateways are replaced while all their feeders are shed. The test waits only on conditions.

**Wrong guess.** That a permit would outlast the change of a gateway's build, as it does a short restart. This build wants a stamp which shows that the state is no old copy, and version 5 wrote none.
To honour those permits would also trust ones that version 5 kept by its mistakes. So they end, the manual says so, and the test wants those breakers left open.

## A fleet of version 6

No test switched hosts of version 6, so the same steps now run for d3151040 too.

A model-run tester also followed the manual on seven Debian machines with systemd, the real packages and the playbooks. Five had a gateway and three Modbus breakers.
An order rotated, and agents built with version 6 proposed every 1.1 s, followed the outcomes on every host, and sent 350 messages a second.
The hosts went forth, back and forth, and the release was made final. Eight breakers, shed by an order and by a sag, stood open while the gateways moved on, and were restored in every run.

| Run | Rounds saved | Messages | Lost, repeated or out of order | After the way back |
| --- | --- | --- | --- | --- |
| Counters from the start | 420 of 421. One failed at a switch, and its proposer was told | 162,660 | 0 | Eight more shed breakers were restored |
| Counters added to the table at step 4 | 763 of 763 | 294,284 | 0 | **No shed breaker was restored, and orders passed over every feeder.** The original files had no counters, and differed from the table. `feeders` said both |
| The same, going back with nothing shed, and then deploying the old `qmesh gateways` output | 559 of 559 | 215,086 | 0 | Orders rotated. The manual now has that step |

One archive was continued by each release in turn, and verified each time.

Version 6 also wrote a stored network, by the steps of version 5's. Its files verify, its clients resume, and its rounds read as saved.
Two tests failed on what they expect of version 5. Version 6's first `prune` deletes nothing, so its "pruned" rounds are still saved, and `incident` gave no warning that its archive may lack proofs. That network was not kept.

**A fresh clone,** with empty caches, on two cores of a machine at a load of about 100: the demo took 118 s, and the short tests then 271 s.
`go install` from a local git URL took 81 s, and all three demos ran from it. That found [UP1](bugs/UP1-new-gateway-is-unsure-for-30-s.md). The Debian package has no `qmesh-lab`, so it cannot run them.

**Not traced.** In the dispatch demo the gateway of the stuck breaker is sometimes silent at first, and the trip that makes up for it then comes after 13 s, and not 5. This was also seen after UP1's fix.

`check-gateway-files` passed under `.ci/freeze` once before [UP2](bugs/UP2-ansible-loses-output-in-a-stall.md)'s fix, and twice after it.
