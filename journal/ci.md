# A CI that blocks every broken promise, and minds no neighbour

**Problem.** CI took half an hour, in five phases, because many verdicts depended on the real clock and so needed cores of their own. Two such tests still refused sound work.
Meanwhile it let much through. In the wide outside runs 18 of 72 checks blocked it, and `kept` was not among them. 20 of 97 expected failures passed whether or not their bug showed.

**Rule.** No verdict of CI depends on the real clock. Timed promises are judged on a simulated or fake one. On real processes a limit detects a hang, and the promised limits count under `.ci/run --idle`.

## Real hosts on a fake clock

| Option | Result |
| --- | --- |
| Real clock, a deadline of 20 s, a second try, and overload hidden, as before | Shows nothing about time. Frozen for 3 s about once a second, with those three taken away, 41 of 44 tests passed |
| `testing/synctest`, with sockets in memory | 44 of 44 in the same trial. Chosen |

The product got four seams: the loop's alarm and uptime, the API's listener, a connection that polls itself, and a table in `endpoint` through which any client in the process finds such a host.
The trial had turned the polled mail pipe off. That is the path of every Go agent, so the connections in memory support it.

What went wrong on the way:

- A goroutine that waits for a `sync.Mutex` stops the clock. Three locks were held across a timer, and are now `longlock.Mutex`. net/http does the same when a connection is full, so the test of abusive agents keeps the real clock.
- The key file's reader took a reading at the very instant of a call for one that began during the call. Only a clock that stands still shows that.
- The fake clock does not order goroutines. A test that stopped a host right after starting it failed once, so `Start` now lets the host come up first.
- Tests that start another program cannot use it: most of `e2e`, and the console's.

## The outside check

Its fixed run now also runs inside a test, with the same agents, faults and judge. All its checks held on the first try, in 150 s and 220 s of CPU. There a kill is a clean stop, so the run on real processes stays, for the untimed checks.

The wide runs need the operator's commands as processes, so their own timed checks rest on these tests:

| Check | On a simulated or fake clock |
| --- | --- |
| `overdue-ends` | every schedule's calm, within 9 s |
| `gets-slot`, `standby-saves` | `TestHonestHostGetsASlotWithinTwoTurnsWhateverARogueDoes`, `TestHiddenClaimsCannotSpoilEveryRetry` |
| `uncontested` | every schedule's calm |
| `queue-order`, `abandoned` | `TestProposalsOpenInOrderWithUrgentOnesFirstAndTheQueueIsBounded`, `TestProposalGivenUpWhileItWaitsNeverOpens` |
| `change-in-force` | `TestHandoverLosesNoSlot`, and the schedules' endings with a new term |
| `orders-in-time`, `orders-arrive`, `orders-retried` | `TestPromisesHoldAgainstAHostThatLies`, `TestNoOrderIsMissedWhenTheHostComesBackWithAnyDisk` |
| `plain-delivered` | every schedule's calm, and `api/mail_promises_test.go` |

Two wide runs at once on six busy cores broke two untimed checks. `full-lifetime` had counted open refusals for a full path, 142 of 367,000 messages: see [KT1](bugs/KT1-wide-runs-out-of-ci.md).
A third run, as short of CPU, had two gaps that came 1.8 s early. That is [SC5](bugs/SC5-gap-before-the-expiry.md), which needs a round trip of seconds. It breaks the timed `no-early-gap`, and `full-lifetime` excuses 20 such gaps at most.
`manifest-spread` wanted a tally in the new term from a run that had given up after a minute's wait. With `--untimed` such waits last four minutes, and the run ends only after that tally.

## Excuses

| Checker | Most used, before any ceiling |
| --- | --- |
| Simulator, 2,000 schedules | no healthy quorum 18%, no healthy opener 18%, a restarted voter that nobody can speak for 4% |
| Outside check, three runs | no healthy quorum, up to 79% of `takeover`; no healthy path, up to 56% of `delivered`; pruned, up to 42% of `repeat-returns` |

The ceilings lie a little above those. The simulator let a voter count a culprit for a deadline and three periods. It now holds a voter whose clock never jumped to the manual's rule, and that found nothing.
Five excuses were too wide:

| Excuse | Before | Now |
| --- | --- | --- |
| `refused_in_overload` | The scenario's word and the host's | The system must also show the CPU full within 5 s |
| `proofsUnheard` | Any host that had ever lost its disk. Culprits counted among those that it had to hear | Only until it delivers again, without culprits, and not if it completes a quorum |
| `lockLeftOpen` | A call for a lock excused whatever a host lacked | Some host has signed the lock or a report of its rank, and this one holds every tally that another does. Commitments alone were too narrow: in seed 3878 a blackout cut the call, and the lock spread from its caller's disk |
| Early gaps | Any 20 | 20, each after a round trip that the agents saw, as long as the life that was cut off |
| A follower's gap | Any whose text spoke of pruning, uncounted | The judge holds its slots against the prunes and the archivers. 1% at most |

Overload is drawn as short pauses, which keep the order of timers as a late loop does. Delaying each timer by itself would not.

## Expected failures

A Go test's helpers take a `*testing.T`, whose failure cannot be caught. So `ExpectFailure` runs the test in a second process. The tests need no build tag, so a change that fixes a bug by the way is told at once.
Five Python scripts and three seeds went, since each passed by chance or needed the real clock. So did KL3's sweep. Those bugs need a script of events.

## Time

| Step | Gain |
| --- | --- |
| One pool, with real processes first for a processor and wide work at a niceness of 19 | No step waits for a phase |
| Planted bugs build a small program, and the simulator no longer links the daemon | No build includes the API, the links or the gateway |
| Fuzz targets side by side, for about a minute of one core each | Before, each had the whole machine for 5 s. Targets range from 70 to 45,000 runs a second, so each has its own count |

The first whole run on 32 cores took 943 s and 18,000 s of CPU. All steps but one had ended after 690 s. That one played two full scenarios in turn, and now plays them side by side.
Niceness alone left jobs of one thread half a core, so the widest work now runs under `SCHED_IDLE`. Planted bugs took 5,200 s of CPU with hardly a seed recorded, and 10,000 schedules 2,100.

That run and our runs with frozen processes failed five tests by the clock:

| Test | Cause | Now |
| --- | --- | --- |
| The links' test of two addresses | A stall dropped the link | The fake clock |
| A proposal that timed out at a paused host | Either the freezer woke that host, or the test's sleep passed while nothing ran | The freezer stops parents first, and the test counts only time in which it runs |
| The console keeps its place | It held an element across an update | One step |
| An archive reaches back | It stopped at two tallies, though the command had said to run it again | It waits until the archive verifies |
| Kills at random | No round met a deadline of 500 ms while everything compiled | 2 s, and 500 ms on an idle machine |

## Frozen processes

The first `--freeze` run had the 13 steps with real processes or clocks, while other work kept the load of 32 cores between 100 and 400. Eight passed.

| Step | Cause | Now |
| --- | --- | --- |
| `check-wide-1` | The product: a host [panicked](bugs/ZP1-paused-host-panics.md), in two runs of two | Fixed |
| | The run lasted 11 minutes, so an authority had 145 failures, and a follower got the documented gap for a late one. The agent took that for a refusal | A counted excuse. That follower had in fact been given them all: the slot had just left its cursor's list of 64 |
| `check-fleet` | It hung. The freezer thawed `runuser` before its child, and it then stopped itself | Children are thawed first |
| `check-alerts` | Stalls failed rounds, so a "healthy" mesh fired an alert | The fake clock judges its figures. On the real one each other alert must end |
| `check-slow` | The grid's demonstration was still going after 90 s | It counts as hung after five minutes |
| `check-alone` | The guide's test wanted every round in time | The simulator plays its steps, and wants that |
| | A lab's run of 8 s saved no tally | A run that shows nothing is followed by a longer one. Each is judged |

Each of those steps or tests then passed once, frozen. `check-wide-2` was frozen for the first time with them, and [failed](bugs/ZP2-listings-of-pruned-slots-never-complete.md).

## The README's tests

The goal was four minutes on two cores. With an empty build cache, compiling, vetting and linking alone took 370 s of CPU on a busy machine: 190 for our own packages, 80 for others', 45 to link and 37 to vet.
So `go test ./...` cannot meet it, and the README now says `-short`, which leaves out about 400 of 1,900 tests. CI runs both.
These are single runs from an empty cache, on two cores that other work shared. The tree grew from 83 to 92 test programs meanwhile.

| Command | Our packages, s of CPU | Libraries | Vet | Time on two cores |
| --- | --: | --: | --: | --: |
| `-short` | 216 | 86 | 39 | 261 s |
| With `-vet=off -gcflags=-l`, and 50 tests fewer, which had taken 70 s | 142 | 86 | 0 | 210 s |
| With `-gcflags=all=-l`, and 58 fewer. Rejected: the tests ran much slower, though the load had doubled too | 158 | 59 | 0 | 241 s |
| As the second, and 24 fewer than the third. Chosen. It used 379 s of CPU in all | 145 | 76 | 0 | 215 s |

CI bounds its CPU at eight times that of compiling the standard library, which is about four minutes, so that a slow machine fails nothing. The next gain is in packages that are compiled again for each test program of a package below them.

## A machine with a load of 500

One run shared its cores with nine builds. Its disk stalled, and six tests failed by the clock.

| Test | Cause | Now |
| --- | --- | --- |
| All with real hosts | A sync outlasted a round, and a minute's wait had only two tries | Their folders are in memory, and a wait lasts four minutes. The outside check, `check-damage`, `check-field` and `--idle` keep the disk |
| Two of the console | Under the race detector, nine hosts had one thread for a deadline of 3 s | They use no fake clock, so they get all threads. The short round runs alone |
| Two labs | Hosts left slots out, which is no stall | Any run that shows nothing is followed by a longer one |
| The guide | One slot never had an outcome. Not traced: the log lacked its state. The likely one is the last before its opener's restart | That one may be empty, and the log has the state. Only `--idle` wants each round in time |
| Devices get the newest order | A tally had expired on its way to the proposer | It is judged like any other |
| A dispatcher's rotation | A turn of 3 s never stood still, so the command never ended | The result is read from an order with no rotation |

`check-slow` no longer repeats the twelve packages that `check-long` runs whole.

The next such run failed two more by their timing. tshark [garbled a response](dnp3.md) that only a slow run reaches.
The grid's demonstration took a close that still waited for the voters for one that had lost its permit, and ended.
In a later run, a case of `check-field` sent through a host that had not started, and now waits for its link.
And under the race detector the test of agents' shares heard "no neighbour is connected", most likely after a stall. That one answer may now come before "ready", except on an idle machine.

## The disk

A run failed in a dozen steps once its disk was full. The next one was measured every 40 s, beside other builds:

| What | Most | Now |
| --- | --: | --- |
| The outside check's hosts, each with a reserve of 16 MiB | 4.3 GB | Deleted at the end of a run, as before |
| The planted bugs' builds | 1.2 GB after a third of them | Each is deleted when its hunt ends |
| The empty cache of the README's tests | 1 GB | Deleted when they end, as before |
| Real hosts' folders, in memory | 4.3 GB | As before |

Go's own cache grew by 17 GB meanwhile, with those other builds. Allow a run 20 GB.

## Seeds

The outside check on the fake clock refused sound work by chance. Its agents and hosts drew from unseeded generators, so each run was a new experiment, and its record was deleted.
Now each agent, and each start of a host inside a test, has a generator of its own, derived from one seed. With one for all, the draws would follow the order of goroutines. The fuzzers take that seed too.
We had also blamed the date of the start. That was wrong: the fake clock begins in 2030, so every run began at a slot's edge. The seed now draws that place.

Still free are the order of goroutines, the keys that `qmesh enrol` makes, whatever a real process draws, the delays of test equipment, and addresses, which must differ between runs side by side.

A first hunt, on d3151040's product, found three things:

| Ground | Find |
| --- | --- |
| 40,000 schedules | One more refusal like [EL6](bugs/EL6-rounds-refused-after-many-faults.md) |
| The gateway's stories | Crossing steps, seed 923126233: a restore closed a breaker that a step held |
| The desk's stories | Shifts, seed 82668958: an honest desk's step was refused for its limit |
| Hosts in tests, and the outside check | None |

Frozen again, on seven busy cores, `check-alone`, `check-slow`, `check-alerts` and `check-blackbox` passed unchanged. Their earlier failures left no record. In further runs three things failed:

| What | Cause | Now |
| --- | --- | --- |
| The guide's test, in one run of four | Probably [ZP3](bugs/ZP3-own-stall-passes-for-silence.md) | Fixed |
| `check-slow`, in one run of two | It hung in the test of a passphrase. `script` had stopped itself, as `runuser` does | The freezer thaws it too |
| `check-wide-1`: `repeat-returns`, in 2 of 1,443 cases | That check is untimed, but its agent hung up after four periods. In the case that we traced, messages took 3 s | With `--untimed` it waits three minutes more, like the other waits. The judge is unchanged |

In the guide's three other runs, stalls took 16 to 22% of the time and cost no round. Its ceiling of a third of the rounds is therefore a guess.
