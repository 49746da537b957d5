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

Stored folders cannot show a switch, so `TestFleetOfVersion5SwitchesToThisBuildAndBackUnderItsOwnLauncherAndLosesNothing` builds the released commit.
Seven hosts and four gateways of that build prune their history, quarantine a voter, and rotate an order. The hosts then switch forth, back and forth, under a round each second and a stream of messages, and each build leaves a message waiting.
After each switch the same order must go on opening and closing breakers. Last, the gateways are replaced while all their feeders are shed. The test waits only on conditions.

**Wrong guess.** That a permit would outlast the change of a gateway's build, as it does a short restart. This build wants a stamp which shows that the state is no old copy, and version 5 wrote none.
To honour those permits would also trust ones that version 5 kept by its mistakes. So they end, the manual says so, and the test wants those breakers left open.
