# Drawn scenarios, and playing them

The mesh passed the scenarios that it was tuned on, and missed rounds on the first ones that it had not seen. So the lab draws its own.

## Keeping a drawing fair

A drawing must be hard, and yet be one that the mesh has promised to bear. We draw freely and reject, using the checker's own test for owed rounds,
rather than build only from safe parts: the second way would have put our idea of what is safe into every case.

- The graph's kind and the list of actions are kept for 60 redraws. Otherwise the actions that cost most rounds, such as any attack by an authority, would be rejected away.
- Witnesses follow from the manifest's hash, which only the run knows. We first rehearsed with the five nearest hosts in their place. Real runs of
  seeds 6 and 9 then owed 17 of 42 and 9 of 84 rounds, against a forecast of over 60%. Drawings are now rehearsed with 15 choices from the pool, and must be fair in all.
- "Under a third" counts every host that any event touches at any time, which is stricter than needed, and simple. A stall of all hosts therefore never comes up; it has scenarios of its own.

## One director, two kinds of host

The first priced simulator had its own small driver, with no faults, standbys or checker. Adding these would have written the director and the checker a second time.
The director now drives an interface, and simulated hosts write the same record as real ones. The first 30 small drawings mostly took 1 to 5 s each on one core.
Two failed: seeds 7 and 9 as they were drawn then. Both failed on real hosts too: 7 starved the same standbys in the same slots, and 9 missed the same two rounds first.

At full size the first play showed a cost that small ones hide. At its start every voter asked nearly all its fellows what they held, and 845 hosts with 11
authorities took 177 s to start and play one period. With a sample asked instead, the start takes 29 s and each period 5 s, in a flat profile of frames and hashes.

## Slow processors

`cpu_slowdown` must not burn the machine's CPU, or 800 slow hosts would need five times the cores. Stopping and continuing the process from outside would cover all of its
threads, but needs a timer in the lab for each host, and stops an idle host as long as a busy one. We did not build that. Each host instead reads its own CPU clock
and sleeps in proportion: before a batch's frames leave, and after each job. A sleep often overruns by a millisecond, more than most batches take, so the overrun is credited to the next.

## Making drawings keep every promise

We played blocks of fresh small seeds, fixed the most frequent kind, and judged the next build on a new block.

| Build | Played seeds | Failed | Seeds on real hosts | Failed |
| --- | --- | --- | --- | --- |
| 48784e0, before | 1001-1260 | 14 of 260 | 1001-1017 | 1 of 17 |
| 7341264 | 2001-2200 | 3 of 200 | 3001-3012 | 2 of 12 |
| 5fcdc85 | 4001-4150 | 6 of 150 | | |
| c3e619c | 6001-6200 | 4 of 200 | 5001-5012, 7001-7012 | 2 of 24 |
| fe27152 | 8001-8250 | 1 of 250 | 9001-9010, a few commits later | 0 of 10 |

The checker changed between these builds too, in the ways listed below. Played runs sent no messages.

We expected attacks to cause most failures. Partitions and revocations did, and about half of all failures were the checker's.

### Faults of the mesh

| Seen as | Cause | Rule now |
| --- | --- | --- |
| Two honest hosts open one slot after a partition or a link reset (seeds 1006, 1126, 1167) | A claim was sent once, and lost | It is repeated every eighth of a deadline in the period before its slot |
| The healthy acting host is refused after a standby's round found no quorum (at full size, under droppers) | "Acting" meant "opened last". The standby kept out of the next slot, and so did everyone else | A round with no tally after 3/4 of its deadline makes nobody acting. Nor does one with a rival (4134) |
| A contest when a partition heals at the start of a standby's own slot | No message can cross in time | A standby that found no quorum lets one own slot go by, unless its round has been closed |
| A close vote is saved 10 to 90 ms late (7, 1175) | The next step was guessed from the median trip. The quorum's last voter can be three times as far | The guess is the quorum's slowest trip, plus an eighth |
| `undecided` although first-half votes had a winner (1049, 1205) | A host holds its agents' votes until 52% of the deadline while one of them is silent, and the opener closed at 55%, or at 34% after one slow step | Where agents have lately abstained, the opener waits until 62% |
| A claim is given back while a proposal still names its slot (1207) | One flag stood for all waiting proposals | The last named slot is kept |
| A slot is lost to a handover that a partition interrupted (232, 6072) | Voters had stopped at one slot, and the next driver certified a later one | The earlier stop gets one short try |
| Voters of a stalling opener learn the outcome after 5.6 s | Closing gave way for 3 s to rounds in flight, and that opener always has one | It gives way for long only if the host is overloaded, or most of its authorities are behind |
| A twin of 1.4 to 1.9 s raises no alarm (320, 4061, 4110) | An old incarnation had to go on sending for 2 s | One that began t before the next had only t to send, so t + 0.4 s is enough |
| An idle host falsifies its log for minutes (204) | Chains that only audits move are checked every 128 s | The flooded reports on rounds bring the check forward to 4 s |

### What we tried and dropped

- **Checking idle chains every 8 s.** It proved seed 204, and audits then kept each other going at 1.6 frames a host a second, against a limit of 0.25.
- **Always giving way for 0.8 s.** The slowest voter learned after 3.6 s, and a lone authority's closing ran into its next round.
- **Always completing the earlier stop.** One schedule in 300 then waited 4 s for a stop that restarted voters could not sign. Completing it only once its slot had begun did not fix seed 232.
- **Smaller frames on thin links**, to shorten a round's wait at each hop. On seed 7001 without its events, frames of 1 KiB took the median round from 869 to 785 ms, and 18% of the messages expired.

### Faults of the checker

It took a slot's owner from the first manifest's list after a revocation. It took the last saver for the acting host while a newer round was under way. It demanded
an outcome from a host that had heard of a round while revoked and had since come back clean, and a proof from ballots that no working path could carry.
It held a standby to a slot that it had left to another claimant (8127). On real hosts it missed the proofs of a readmitted host, because the client library tells an agent of each proof once. That failed 3 of the first 30 real runs, and no played one.

It owed rounds that no host could save in time: it left out jitter, and gave a silent agent no think time although its host must wait half the deadline. We first wanted to count both within the two thirds,
but that moves the limit. Now a round is excused only if its least time by design exceeds the whole deadline.

It held a proof against a name. One that was first found just after a readmission then barred the new key, and sound tallies broke T1 (6093, 9064).
It demanded an outcome of a round that only its opener had seen, a millisecond before it lost its disk (9195).

The lab's attackers had two faults. An equivocator's second ballot took a detour through a partition five rounds running, so nobody saw its offence (20243). And the ambusher struck at the one voter with which an opener
tries a fading suspect. That cost the round nothing and exposed it again, so on a mesh with several ways round it never struck a quorum. It now waits until two thirds of its voters use it.

### What still fails

- **Thin rings with silent agents** (7001, 8472512): see [close votes](close-votes.md).
- **The longest owed paths.** A round is owed up to a bare round trip of 444 ms. With jitter, three real trips then take 1.7 to 1.9 s. The round in which a relay turns has no time for a timeout (6948616, 6948623),
  and a close vote none for the [far voters](close-votes.md#a-winner-that-is-too-far-away).
- **Close votes whose steps take over 0.3 s**, where the opener must guess whether the missing are dead or on their way. It waited too long in 9093, 9216 and 9474, and not long enough in 9322 and 9400.
- **The slot after a hidden claim** (8123). An intruder's claim reached some voters and not the opener, which lost that round and then left the next slot unused, waiting for one that it owns.
- **Twins of about a second.** One that is shut out sent only a heartbeat a second, too little to tell it from late frames (8019, 9066), so its neighbour now questions it. With five twins of 1 s in each of 12 plays,
  12 plays missed an alarm before, and 4 do now; with 1.4 s, one does. Connecting takes much of that time, and an overlap of under 0.4 s looks like an honest restart.
- **A partition that heals within about 0.3 s of a slot's start**, now and then: see [claims](claims.md#two-openers-after-a-heal).
- **`rogue-authorities` on real hosts** kept every promise, but its slowest voter learned after 7.2 s against a goal of 3.5 s, with the CPU full for one period. Played, it meets the goal.
  We suspect that any overload at all brings back the 3 s wait, and have not measured a higher threshold.
