# Failures at a peak

**Problem.** With 754 slow hosts and no attack, 28 deaths at a peak cost 16 of 622 winnable rounds, and a standby needed 5.4 to 9 s for its first tally.

**How we knew.** `scenarios/peak-failure.toml` and its small twin kill acting hosts, hubs and others in a burst, and return them with torn disks. Each round that was not saved was traced in the debug log of `play`, or in the proposals of a real run's record.

| What cost a round | Change | By itself |
| --- | --- | --- |
| A dead hub was reported after 2 to 4 s. Until then every tree through it timed out, and all openers flooded together | A lost link is flooded at once, and trees go round (`tree/cuts.go`) | 118 hosts, 13 times slow, three seeds: 37 owed rounds missed, and then 3 |
| A tree that the death had broken made the next round begin with floods | Such a tree blames no relay, three times and then once a minute | 3 and 3 in those plays. It shows in `TestRelayThatDiesInARoundCostsOneTimeoutAndNoFloodsAfterIt` |
| A standby's proposer reads the present slot to learn whether to step in. That took a survey of the voters, just when some had died | An opener answers from what it has heard | 6 s with no quorum, and then none |
| In `play` that look was lost whenever the host was busy | It waits for the host | The slowest takeover fell from 5.7 to 4.6 s. This was the lab's fault |
| A host that returned was refused a slot, and claimed the next for a proposer that never came again | The claim is given back once another host has had that question decided | It had cost 2 of 220 rounds on real hosts |
| Claims were repeated while any opener was silent, also one whose answer was not needed. Under trouble they were as many as the rounds' calls | Only a claim that needs an answer is repeated | The sweep below: 1,300 saved, and then 1,367 |
| A load that had been easy was tried again only after four calm reviews | After two | 1,367, and then 1,391 |

**The sweep** played eight authorities on 30 hosts that were 20 to 36 times slow, with a stall, two droppers, two dead hubs or a lasting overload: 2,016 rounds over three seeds.
Those two changes took missed owed rounds from 255 to 229, and refusals from 380 to 318.

**One load signal.** `core.Load` replaced `StrainedUntil`, `ShortUntil`, `Budget.Tight` and the closers' own reading of the processors. `Overload` stays, as a time to wait. Messages and background work keep their own measures.

| A wider sweep, of 2,544 rounds | Saved | Owed and missed | Refused |
| --- | --: | --: | --: |
| Before | 1,471 | 248 | 829 |
| Closers spread no lost period | 1,468 | 261 | 832 |
| and rounds go by `Load`, not by late timers | 1,474 | 252 | 840 |
| and a short host's closers simply wait a deadline before a list | 1,491 | 249 | 823 |

So it is simpler, and no faster. The two tests of the spreading went with it.

**Left.** A machine that loses its power ends no connection, so its neighbours know only after 4 s, and openers find out by timeouts as before.

**Tried and dropped.** After a split of 12 s on 118 hosts that were 9 times slow, closers had most of the processors for six periods. Taking a rationed backlog out of the budget's debt, with a quarter of its turns, saved 72 rounds in place of 64, and missed 23 owed ones in place of 16.

## At full size

All figures here are played, without messages. `peak-failure.toml` collapsed two periods after the deaths, and no round was in time again.

**The calm load fits, and floods do not.** Before any fault the ten busiest hosts use 0.73 to 0.81 of a core, and the median one 0.14. With lists switched off, all 154 rounds that opened in the four periods after the deaths were in time.
So the trees that go round carry the load, and the floods were the collapse. `plan` refuses the mesh because it could not carry an attack. Working the tolls out anew after the deaths changed nothing.

Each row adds to the last. They are of 10 or 12 s, with the deaths after 1.3 s.

| Cause | Change | Rounds in time, in the periods from the deaths on |
| --- | --- | --- |
| | Before, in the whole scenario | 32, 4, 0, 0, 0 |
| The rounds in flight flooded, and steps on the hubs that were left looked like stalls | A call whose tree loses links goes again by a new one, and lateness is expected for 8 s (`gather/mend.go`) | 39, 34, 40, 15, 4 |
| A close vote that gave up on the dead flooded its later steps, as if ambushed | It does so only if living voters could have decided | 39, 34, 29, 6, 0, with a first form of that rule |
| Every host still doubted its disk since the start, and one absent referee made all 800 flood a report in one second | A host tells of doubts at its own turn in the reports' gap | 39, 34, 40, 40, 40, 40, with the rule's final form |

Six of the second period's rounds had no opener. The whole scenario then missed 2 of 973 owed rounds, with a slowest takeover of 5.1 s to the first tally, and a slowest rejoin of 2.3 s.
Both were close votes that waited for the dead, for twice their busy opener's overload. A voter behind lost links now gets no such time.

**It is not out of reach of a collapse.** Two more plays, of the final build, were cut off just before the dead return. Seed 32 had no late round by then. Seed 71 had three late or lost in the first two periods, and began to collapse 17 s after the deaths:
its steps had grown to 250 to 430 ms, lateness was no longer expected, and lists rose from 8 to 30 a second. What slowed them just then was not traced. The hubs that are left are about 95% busy, so little is needed.
To expect lateness for as long as hubs are down was not tried. Nor has any of this been run with messages, or on real hosts.

We guessed that the cutoff would have to go too while lateness is expected. That gained nothing. On small meshes the longer wait cost a round of `heal-just-before-a-slot`, where paused relays lost a motion, so it holds only where floods cross over 64 hosts.
Earlier tries had built the two halves of the first change apart. A new tree alone saved one more round of 360, and lateness alone raised two periods' 26 rounds to 33.

**The price.** A dropper that says that a link is lost goes unblamed for that tree, and is waited for up to a fifth of the deadline. It can do so three times, and then once a minute.

## Fresh seeds

These are plays, from before the change that is described below. A takeover counts until the standby's first tally, so it includes that round.

| Scenario | Seed | Owed rounds missed | Slowest takeover, s | Slowest rejoin, s |
| --- | --- | --: | --: | --: |
| `peak-failure` | 9101 | **228** of 971 | 4.05 | 2.62 |
| | 9102 | 0 of 967 | 4.34 | 2.38 |
| | 9103 | **209** of 974 | 4.02 | **3.56** |
| `peak-failure-small` | 9101 | 0 of 85 | none | 2.42 |
| | 9102 | 0 of 211 | 3.93 | 1.06 |
| | 9103 | 0 of 211 | 3.77 | 0.85 |
| The same with messages | 9102 | 0 of 211 | 3.94 | 1.03 |
| | 9103 | **2** of 211 | 3.78 | 1.21 |
| | 9104 | 0 of 96 | 4.04 | 2.47 |

With seed 9101 the deaths split the small mesh into parts of 54, 37 and 17 hosts, and with 9104 as many rounds had no quorum. So both miss the goal for the share of owed rounds. The two small misses are [PK4](bugs/PK4-returning-acting-host-opens-unasked.md).

**At full size the return is the trouble, and no longer the deaths** ([PK5](bugs/PK5-return-of-dead-hubs-sets-off-floods.md)). While the hubs are down, some 14 hosts are over 0.9 busy, and a step takes 165 ms where it took 120.
The dead return at 31.3 s and catch up, and 20 to 30 slots are closed in each period. Steps pass 250 ms, which counts as a stall, since lateness is expected only for 8 s after a loss. No opener waited amid the others' floods, because that rule left out spread authorities.

| Seed 9101, the 2 s from | 30 s | 32 | 34 | 36 | 38 | 40 | 42 | 44 | 46 | 48 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Rounds saved in time, of about 40 | 42 | 21 | 9 | 3 | 0 | 4 | 14 | 18 | 26 | 42 |
| With the rule for spread authorities too | 40 | 35 | 36 | 46 | 42 | 42 | 40 | 39 | 40 | 42 |

**They now wait too, in a mesh of 256 hosts or more.** Seeds 9101 and 9103 then missed 7 and 1 owed rounds, and the slowest rejoin took 2.43 s. They are the seeds that showed the fault, and no fresh one was played.
It has a price. On `grid800` with fast hosts, 30 central relays dropped replies for 8 s. Both builds saved 168 rounds and missed no owed one, but the slowest took 1,908 ms with the change and 1,666 without.
Slow hosts under attack were not played with it, nor smaller meshes, which keep the old rule. To expect lateness for 8 s after links come back would have no such price, and was not tried.

**Lies to the new rules.** These are simulated calls on 118 hosts, with links of 4 and of 14 ms, and nine attacks by relays.

| Beside the attack | Rounds missed, of 216 at each delay | Ninth decile at 4 ms, in ms |
| --- | --: | --: |
| Nothing | 0 and 0 | 735 |
| Two openers keep pretending to order floods | 0 and 0 | 757 |
| Two more hubs die in the round. Of 135 | 0 and 0 | 373 |
| The droppers say that links are lost: [PK3](bugs/PK3-false-word-of-a-lost-link-helps-droppers.md) | 0 and **9** | 1,200 |

The rule counts authorities, so one host that opens for two can set it off. Its orders may name hosts that do not exist, and then cost no floods.
A busy relay passed each vote of a burst once, in frames of up to 105 kB. One that is not holding messages back writes no frame much over 32 KiB, even on a link that is declared fast.

A wide run of the outside check on four shared cores, to catch [FW1](bugs/FW1-starved-hosts-give-followers-a-gap.md) on real hosts, was stopped after 11 minutes with no record.

## Floods that kept themselves going

In `overload-attack` the trees soon brought 46 to 50 replies where 40 would do, and yet all voters flooded until the run ended. A tree that is lossy and slow keeps its floods. But it took 90 ms a step without them, and 600 ms beside them.
An overloaded opener now ends them once the tree has a tenth to spare.

| Seeds 2 to 7, on four simulated cores, 288 rounds each | `overload-attack`: saved, refused, owed and missed | `late-replies` |
| --- | --- | --- |
| Before | 234, 15, 8 | 170, 36, 2 |
| Only the budget's hindsight | 226, 11, 8 | 173, 38, 1 |
| Only that rule | 264, 6, 1 | 173, 35, 2 |
| That rule, on a later build | 264, 1, 0 | 177, 28, 1 |
| and hindsight | 265, 1, 0 | 179, 25, 1 |

**Hindsight.** A load that has been easy must miss twice before it is cut. But a review comes at 97% of the deadline, so a period that was saved at 98% spent that excuse. The second review now looks at how the first period ended. Its gain is within the noise, and it is kept because the rule was wrong.

**The refusal in `late-replies`** was of an opener that the delaying relays surround, whose rounds were all late. Its floods and closers held the four cores at 0.92 to 0.95, and the budget counts 0.95 as full. So any change of timing decided it. With seed 4 they are now at 0.91 or less.

## Close votes behind droppers

Twelve variants of `close-and-uneven`, ten of them with 2 to 8 central droppers, missed 5 of about 290 owed rounds. Four were an attack's first round. Ballots that trickle in gave no silence, so the list left after 1 s, and three or four flooded steps did not fit.
A branch of the tree whose silence has a chance under one in a thousand now brings the list, after 670 to 800 ms (`gather/branches.go`). That left 1, and 2 on a later build. Those are a standby's, with at most one voter to spare among 3f+1, and four flooded steps of up to 380 ms.

Two drawn scenarios failed by turns, in 2 of 18 runs with slightly different sync times, and then in none:

| Cause | Change |
| --- | --- |
| A slot that a conviction had spoiled yielded to other rounds, and lost its first closers' turns. Its motion could not be repeated in the next slot | It yields to none. It closed after 271 ms, where it had taken 915 |
| A standby listened 444 ms for rivals, and paused relays then kept its motion from most voters until a list | A round that began late floods its motion, though not its replies |

`deciding-votes-behind-a-dead-relay` misses one round in 4 of 6 such runs, since its flooder is read only slowly and so no longer relays. With that throttle off it misses none. [Reporting the flooder's link as slow](patches/throttled-link-is-slow.patch) did not help.

## Not mended: an attack that the hosts cannot carry

With 16 authorities on 300 hosts that were nine times slow, ten droppers for 12 s left the mesh short of time for the 16 s after them too: 32 of 240 rounds were saved.
The one hub before 24 voters stayed full, so their closers could hear no quorum, and their lists kept that hub full. `field-hardware` closed 13 of some 100 overdue slots in 14 s, with up to four closers at work on one authority.
With hosts 2.5 times slow it does not collapse: 7 of 116 owed rounds were missed, none was refused, and the last voter learned 0.8 s after the first at p99.
On the 300 hosts, giving closers patience whenever over four authorities are behind halved their lists, and the last voter learned after 3.9 s and not 9.9. But it saved only 34 rounds, and would add 2 s to each step of a closing on fast hosts under attack. It was left out.
