# Widening the outside check

**Problem.** The outside check kept all 35 promises on 6679ffd, while every known fault of that commit was there. It never changed a
manifest, pruned, used the plain API or met a rogue authority, and its faults came one at a time.

**Options.**

| | Why, or why not |
| --- | --- |
| Add the new work to the two old authorities | Each old check would need excuses (`archived`, a hidden claim, a voter that left) that apply to all of its cases |
| One scripted run for each known fault | It finds only what is known |
| Four more authorities, each with one kind of trouble, under drawn faults (chosen) | An excuse reaches one authority. The fixed runs keep their workload and limits |

The operator runs beside the agents and works through the API, and next keys are enrolled before the start. So the same code serves one machine and many.

**On 6679ffd** (`drawn --seed 1 --attacks equivocate-ballot --rogue equivocate-tally`, and seed 3), it shows: pruned tallies that read `empty` once all disks are replaced
(802 answers); ids saved two and three times after a prune; receipts forgotten behind a short expiry, and after 260 sessions; messages delivered twice; a revoked
host's messages delivered; and honest hosts of an authority that open against each other or starve. Some other breaches there only show that a feature is missing.

**What it found on e290bad and 2cb157e**, in four runs:

| Fault | Check |
| --- | --- |
| Rotating a host's key turned 27 waiting messages between its own agents into a gap | `plain-lifetime` |
| `Receive` left out of its cursor the sessions that it finished just after a restart. After a restore they came again | `plain-once` |
| While one archiver refilled, pruned slots read `archived`, though the other held them | `readable` |
| One message of 100 KiB had a host refuse up to half of an agent's small ones, with most cores idle | `full-lifetime`, `delivered` |

The runs after the first three were fixed (75be98f, 27af246) showed two rarer ones, each at a rotation: three waiting messages from another host became a gap
(`full-lifetime`), and one actuator missed an order that the old term had just saved (`orders-arrive`).

**Wrong guesses.** We took a rotation for invisible to agents, but the host restarts. Excusing that restart would have hidden the first fault above, so `plain-lifetime`
excuses no restart. We also expected a squatter to stop with the load, and waited for the wrong words in an archiver's status, which lost history by emptying both archivers.
Runs on cores that are full break timed checks for no fault of the hosts, though one such run was the first to show the repeat.

## Why messages expired

The wide runs often failed on a few messages with 2 to 6 s to live, and left CI for that. We had blamed the faults elsewhere in the mesh. The records of 7e22031 showed more.

| Between joined hosts, with no fault anywhere | Delivery p50 | Final receipt p50 | p99 |
| --- | --: | --: | --: |
| Seconds 0 to 12 | 0.1 s | 0.3 s | 1.2 s |
| Later, on 8 cores that were 65 to 90% busy | 0.6 s | 1.4 s | 2.2 s |

The 48 hosts all wake at a slot's start, so their timers ring late and they take themselves for overloaded, with a quarter of the CPU idle. We infer that from the delays, and from refusals that name it.
Each hop then held a flow of 2 kB a second back, whatever its expiry. After a relay's crash the first loss was noted 2.8 s later. A rate that had been measured on tries refused 21 messages
on a path that was only silent. Since 046d88f, holds and timeouts are bounded by the expiry.

So a wide run on 8 cores is also a test of hosts under overload. Several later faults showed only for that reason.

## What the runs found

Seven checks were added: forbidden calls, chosen slots, a cursor on any host, retried orders, a culprit's motions, confined against removed, and that "overdue" ends.
None of the seven found a fault by itself. The old ones did:

| Fault | Check | Commit that showed it |
| --- | --- | --- |
| A host signed a motion with its old key under the manifest that had ended the key. Nobody could verify it, and its slot stayed overdue for ever | `all-rounds-end` | ec48516 |
| A far voter counted a culprit's agents as missing. It accused an honest opener of leaving it out, and said for a minute that it could not vote | `recovers` | ec48516 |
| A voter that had missed a record answered reads with "overdue", and asked nobody | `readable` | 7e22031 |
| A longer wait under overload left a read no time to repeat a lost request | `readable` | e575c08 |
| An overloaded host refused a lone file | `full-lifetime` | 03534e5 |
| A cursor dropped expired sessions though it had room, so a repeat came through once both disks had been replaced | `plain-once` | 3f66f21 |
| A follower that attached while its host's clock was 40 s ahead heard nothing until the true time got there | `orders-arrive` | cf7bd3f, on 8 machines |
| Messages were given up 2 to 50 ms before their expiry | `full-lifetime` | cf7bd3f, on 8 machines |

The last two never showed on one machine, which has one clock. One actuator also missed an order at ec48516. We did not trace that, and the actuators' logs are now kept.

The first run on 8 machines also showed two errors of the check. It owed followers the tallies that an intruder had saved before they came, and it wanted a slot closed that only a wrong clock had begun.

## One or two faulty hosts

The protocol's changes were read for what a faulty host could do, and each idea was tried in the simulator.

| Idea | Result |
| --- | --- |
| A relay passes every call and reply, and drops only records | The voters behind it learned every tally late, up to 5.6 s after the opening, and so after its expiry. 15b5d42 flooded records everywhere, which cost too much CPU. Since fd00400, a voter whose only other way is far from the tree still learns each tally late, after 2.5 s |
| A standby claims one far slot, and never yields | Every round waited for it, at its agents' cost. With votes after 800 ms, 20 of 20 unanimous rounds were undecided. Fixed in 69e3561 |
| A voter with two agents answers an overloaded opener just before each deadline | 10 of 10 close rounds failed at 049c1d6. Two wide runs then lost a round each in that way, to a machine that had just died. Fixed in c60d651 |
| Two relays draw anew in each round which steps, lists and replies they drop | Nothing: 1,200 rounds on 24 hosts were all saved in time, with their winners. The same with overloaded hosts |

The second and third came from fixes that were under an hour old. Each had added a wait for another host, and let that host decide how long it is.

## Results

| Commit | Where | Broken |
| --- | --- | --- |
| 7e22031 | seed 1 | `readable`, `full-lifetime`, and `orders-arrive`, most likely because other work stalled the disk |
| ec48516 | seed 2 | `all-rounds-end`, `recovers`, `orders-arrive` |
| 92d27e5 | seed 1 | none |
| 03534e5 | seed 2 | `full-lifetime`, `plain-delivered` |
| e575c08 | seed 1; seed 2 just before | `readable` in both |
| 3f66f21 | seed 2 | `plain-once` |
| cf7bd3f | 8 machines | `full-lifetime`, `orders-arrive` |
| 5ddccc7 | seed 1 | none |
| e0ba1bb | seed 1 | `winnable-saved` |
| 77a4e87 | seed 1 | `winnable-saved`, `full-lifetime` |
| 77a4e87 | seed 2 | `readable` |
| **b79a135** | **8 machines** | **none of 67** |

Those are all the runs that ended. One more, of seed 2, was stopped by a time limit before its evidence was verified. The runs on one machine had 8 cores, and after the first their disks were in memory.
The two on 8 machines had the same site and the same plan of faults. [Promises](#results-of-2d9ea34) has the last one's size.

So 2 of 11 runs on one machine passed, and they stay out of CI with their limits unchanged. The two last `winnable-saved` breaches are fixed. The refusals and the read at 77a4e87 are not.
One refusal said that earlier messages needed ten minutes, so the rate was probably measured while the path was cut. The read is not traced.

**6679ffd** still fails, on 21 of the 67 checks (seed 1, `--attacks equivocate-ballot --rogue equivocate-tally`). These are its known faults:

| Fault | Breaches |
| --- | --: |
| Pruned tallies read `empty` | 1,213 |
| Pruned ids are saved again | 9 |
| Receipts are forgotten, and messages come twice | 206 and 4 |
| A revoked host's messages are delivered | 15 |
| A vote counts though it names another motion's digest | 394 |
| A validity beyond the cap is taken | 124 |
| Honest hosts of one authority open against each other | 80 |

Others only show that a feature is missing, or that it filled the 8 cores.

## Version 3

Four checks were added: `true-verdict`, `never-late`, `gap-order` and `repeats-marked`. Others now tell silence from abstention, try votes of the wrong kind, and want no tally pruned while it is in force.
These are all the wide runs that were made with them, on 32 cores that other work shared. After the first, the disks were in memory. From the third on, the run had a share of the scheduler to itself.
A seed ran again only after a fix for something that it had found.

| Commit | Seed | Load average at the end | Broken |
| --- | --: | --: | --- |
| 8dd6899 | 2 | 58 | `winnable-saved`, `uncontested`, `delivered` |
| f566641 | 1 | 94 | `full-lifetime`, `delivered`, `plain-delivered`, `winnable-saved`, `uncontested` |
| 834c092 | 1 | 75 | none |
| 6280d7a | 2 | 46 | none |
| d732466 | 3 | 134 | `winnable-saved` |
| 3f5ab8d | 4 | 66 | `never-late`, `repeat-returns`, `readable`, `winnable-saved`, `uncontested`, `orders-arrive` |
| eaeb5fa | 4 | 25 | none |
| eaeb5fa | 31 | 36 | none |
| 99df589 | 32 | 82 | `full-lifetime`, `delivered`, `plain-delivered`, `readable`, `winnable-saved`, `uncontested`, `takeover`, `gets-slot`, `standby-saves` |
| 985f669 | 33 | 15 | none |

| Fault | Check | Fix |
| --- | --- | --- |
| One message of 100 KiB in a light flow had the small ones behind it refused: 510 in a run | `full-lifetime` | 834c092 |
| A close vote waited for hosts that had just died, with 50 ms to spare. We infer that this made two rounds 40 to 50 ms late | `winnable-saved` | 99df589 |
| A batch waited in the pipe of a paused host, and then got its whole expiry. It came 2.3 s late, after its sender had been told that it had expired | `never-late` | eaeb5fa |
| A standby that had opened rounds in a partition lacked the other side's earlier tallies 23 s after the heal, and opened a saved id again. The voters refused it | `repeat-returns` | 820ca61 |

**The date on a batch.** The host could drop its pipes after a pause, but a network can hold a batch too. The agent could send its own clock, but that stands still in a suspension, and every later batch would seem old.
So the host gives its clock in each answer, and the library dates a batch by the reading that came soonest. The date rests on the sending agent's word, and harms only its own messages.

**Not traced.** The other breaches came while the machine was short of CPU. They include one order that an actuator missed in a handover, and reads of pruned slots that took over 5 s.
If the record of a contested slot is the cut-off opener's own round, its motion names none of the tallies that it missed. That host got them only by the routine check, within 90 s. It now compares the unused slots on both sides of a round that fails.

## Tracing what a large run broke

**Problem.** The run of 99df589 on 216 hosts broke `true-motions`, `readable` and `delivered`. Its record was too large to carry off its machine, so only the first was understood.

| Option | Why, or why not |
| --- | --- |
| Carry the record off in parts | It needs a person with the record, a query tool and the machines still running |
| Have each check name its hosts and times in a type | It touches all 71 checks, and each edit can loosen one |
| Read the hosts, slot and times out of a breach's words (chosen) | No check changes. A test doctors a record for each check of every run, and wants a trace |

The two breaches were then looked for in the simulator, on a mesh of the same shape with whole machines silent. Both showed within three seeds. They fit the symptoms, but without the record nothing proves that they were the cause.

| Check | Cause | Before | After |
| --- | --- | --- | --- |
| `true-motions` | The check. A cut-off host opened a saved id again, in a slot that the other side had saved, and that proposal stood only among the repeats | | A repeat vouches for a motion, in the slot that it opened and no other |
| `delivered` | A flow with a second path took its segments off the dead one before that timed out. Emptied, the dead path seemed the best again, and its timeout began anew. It takes a flow in each direction | 8 to 12 of about 12,000 owed messages lost, on each of 3 seeds | None, and the longest delay is 1.75 s |
| `readable` | A pruned slot needs a quorum's reports, and each request that met a dead relay cost 2 s | With 2 of 8 machines hung: median 2.3 s, and 1 of 435 reads took 6 s | Median 0.8 s, longest 4.4 s |

**Wrong guesses.** We first gave every read its own early repeats. An intruder that reads in a loop then sent twice as much, and made a round of `attacks-on-thin-links` late. A host now repeats early once in 2 s.
The case passes again, but its slowest round takes 1,993 of its 2,000 ms. We also expected slots that hosts still hold to be slow, and none took over 0.36 s.

Two checks became stricter. `no-culprit-counted` went by the opener's own alarms, so it never judged an intruder's tallies. `followed-once` left alarms out.

### Runs

The first seven shared 32 cores with other work. In seed 103 the hosts waited ten times as long for a core as they ran, so these runs say little about time.

| Commit | Seed | Load average at the end | Checks broken |
| --- | --: | --: | --: |
| db54d11 | 101 | 91 | 0 |
| 9001bde | 102 | 124 | 16 |
| 7eb5539 | 103 | 233 | 14 |
| 717978d | 104 | 207 | 11 |
| 43fd5d5 | 105 | 150 | 11 |
| 5b1fac1 | 106 | 102 | 10 |
| eacc689 | 108 | 136 | 3 |
| 452666e or near it, on idle machines of 8 cores | 201 to 210 | | 3, 9, 0, 2, 1, 7, 0, 5, 0 and 2 |

Seed 107 was stopped to spare the machine. Starved hosts did bring out faults that no lack of time excuses:

| Fault | Check | Now |
| --- | --- | --- |
| A cursor with over 32 gaps forgot its oldest outcomes, and a host with an empty disk then gave them again: 411 in seed 103 | `followed-once` | Fixed in 43fd5d5 |
| An actuator that had loaded a new manifest dropped the orders in force that had opened before it | `orders-arrive` | Fixed |
| A new follower began one deadline back, so an actuator that started while a round was overdue heard of its tally only from a slow listing | `orders-arrive` | Fixed |
| A host that lost its disk together with other voters lacked some records, which the mesh then pruned. It opened their ids again, and the voters refused. Seeds 102 and 108 | `repeat-returns` | Open: see below |
| A host that gets no slot refuses its waiting proposals, and the Go library sends each again after its own pause, so they change places | `queue-order` | Open |
| While messages take from 0.5 to several seconds, hosts call paths full that carry under 2 kB a second, and refuse | `full-lifetime` | Open. It did not show on idle machines |

`kept` broke in seeds 102, 104 and 206, but nothing was lost. With archivers, every host reads the whole run from the same two at the end, and some listings took over their 20 s. With CPU to spare they once took 2 s at most.
One host has two actuators and a reader under one credential, which may have two reads under way. That host was the slow one in three of the four idle runs with slow reads. We left the workload as it is.

**Copying from peers that are as empty.** A host takes its history for whole once three peers have shown it theirs, or one has and four were silent. Those may have lost their disks too.
In the simulator, 4 of 16 voters got empty disks together and were cut off for their first 15 s. In 79 of 80 cases such a host then said that it had caught up, and lacked tallies 5 s later. With no cut it never did.
Beginning the comparison again until the host has heard a quorum left 4 or 10 cases, by where the rule stood, so we kept neither.

| Option | Verdict |
| --- | --- |
| A page says that its sender is still copying, and does not count | After a blackout every sender says so. Waiting for a third of them costs the square of the electorate. Not built |
| **Each answer to a greeting says how far that voter's history is whole, and the gap is compared with those that hold more** | Chosen: 0 of 80. The greeting is a sample that no relay can pick, and costs nothing extra. A new network and a blackout show nobody who holds more, so nobody waits |

Whose word: three of the sample's upper two thirds. Liars there can hide records, as any peer could, until the routine check or a read. After eight silences any voter will do.
The routine check mends the gap within minutes, unless the next disks are replaced or the rounds pruned first. We infer that this is what the two runs met.

So the wide runs stay out of CI, with their limits unchanged.

The run on 216 hosts was repeated on 6e8c267, with the same site and faults. It kept 70 of 71 checks, where 99df589 had kept 68. Three reads timed out, each while a machine was down or paused.
2d9ea34 then kept all 71. No change in between was aimed at those reads.

### The first release

The check of 4dd6410 was run on the hosts of 6679ffd (seed 1, `--attacks equivocate-ballot --rogue equivocate-tally`). It kept 41 checks, broke 29, and had no case for `amount`.

| Known fault | Check | Breaches |
| --- | --- | --: |
| Pruned tallies read `empty` once the disks are replaced | `never-denied`, `empty-stays-empty`, `kept` | 132, 132 and 128 |
| An id is saved again | `one-tally-an-id` | 9 |
| Messages get no final receipt, and receipts are forgotten | `plain-receipts`, `plain-remembered` | 2,666 and 89 |
| A revoked host's messages are delivered | `revoked-withheld` | 20 of 20 |
| A vote counts though it names another motion's digest | `forbidden` | 381 |
| A validity beyond the cap is taken | `forbidden` | 128 |
| Honest hosts of one authority open against each other | `uncontested` | 117 of 155 |
| Silence is called abstention, and a vote that the absent could have decided `undecided` | `true-votes`, `true-verdict` | 73 and 174 |

No message came twice to a receiver with a cursor in this run. The other breaches show a missing feature, or the load average of 160 to 230, which may also have added to `uncontested`.

## Results of 2d9ea34

**On separate machines, 2d9ea34 kept all 71 checks.** That is one wide run.

| | |
| --- | --- |
| Mesh | 216 hosts on 8 virtual machines of 8 cores, and the agents on a ninth. 207 hosts were plain, and 9 were intruders. 8 authorities of 32 voting hosts |
| Faults | 27, some overlapping: 22 losses of a machine's power that drop unsynced writes, 3 partitions, a pause, and a clock 40 s ahead. After 10 of the 22 the disks were old or empty, and 8 came at once |
| Load | 6 min 44 s: 2,411 rounds opened, 2,299 slots saved, 1.64 million messages through the library and 101,416 over plain JSON |

One loss of power was meant to follow a save, and came without one, since that authority saved nothing in the 8 s of waiting.
A run on nearly the same code broke `readable`: 3 of 32,610 reads of a saved slot had no answer within 5 s, each while another machine was down or paused. That is not known to be fixed.

The site was made with this command, and run as [its README says](../blackbox/README.md#running-it):

```sh
bin/qmesh-blackbox enrol site --machines ... --bind 0.0.0.0 --hosts 27 --seats 4 --authorities 4 --seed 1 --wide 200s --rogue squat \
  --attack-every 4s --attacks equivocate-ballot,tamper-relay,smother,fork-log,exhaust,ambush
```

**On one machine, 3 of 10 wide runs kept all 71 checks.** Each had an idle virtual machine of 8 cores, and the seeds were 201 to 210. None gave a wrong answer or lost a confirmed message.
The 48 hosts are short of CPU there: around most breaches, messages took 0.3 to 0.6 s, and they take 0.1 s with CPU to spare.

| What broke | Runs | Cause |
| --- | --: | --- |
| An actuator missed an order | 6 | Two faults that can do this are fixed |
| Rounds were late or failed | 5 | Those that were traced came within seconds of a fault or a new manifest, on hosts that were short of CPU |
| Reads took over 5 s, and once a listing over 20 s | 4 | All four runs have archivers, from which every host then reads all but the last 30 s |
| Messages expired between joined hosts | 3 | 22 in all |
| An archiver with an empty disk needed over a minute to refill, and fell behind in its own rounds meanwhile | 1 | Not traced. The run ended there |
| Proposals opened out of order | 1 | Their host was cut off and refused them as `unavailable`, and the Go library sent them again in another order. The library's proposals now keep their places |

The first release fails the wide run, on 29 of its checks: [its section](#the-first-release) has the reasons.
