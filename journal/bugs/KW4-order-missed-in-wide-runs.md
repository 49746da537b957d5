# KW4: an actuator missed an order in 6 of 10 wide outside runs

State: limit

Known issue (Switching): A Go actuator can miss an order on a slow disk, or as it restarts on a busy host, and then tells `Config.Missed`. With `Config.Saved` none waits for the disk.

**Found by** the outside check. Seed 1 of `qmesh-blackbox drawn` missed 10 of 1,990 orders on 8 cores. Each had come within seconds of a restart of its actuator.

| Cause | Fix | Case of `TestNoOldOrderPassesForANewOne` |
| --- | --- | --- |
| A held order asked the voters for 0.4 s at a time, and threw each slower answer away | The question runs beside the orders until it is answered | "…though the voters answer slowly" |
| A stop during that question recorded the order as begun, so the next start held it as half done | It is recorded only if it will be handed over | "a stop during the question…" |
| Outside the electorate, a read that waited for the mesh passed for a host that is down | Greetings say whether the host is up | "a host whose reads wait…" |
| One unknown slot held an interrupted order until it expired | See [PC2](PC2-interrupted-order-never-comes-back.md) | |
| After a cut, the walk back through the newest rounds ran out of time, and went on only after the listing of all slots. This is inferred from the record's times | It goes on beside the listing | "a walk back that ran out of time…" |
| An order was saved just before a start, and the slots after it were overdue. The walk and the listing both waited at those for 7 s | A start first takes the last 30 s of results that its host holds. That call waits for no other listing | "a start finds an order that its host holds…" |

**Cost.** One more question at a time for each held order, and more rounds verified while a listing waits. One more call to the host after a start or a gap.

**The disk.** The next run missed 129 of 1,380. Other work shared its disk, and each save of an actuator's state took 0.3 to 1.5 s. An order needs two, so orders expired in line.
With its folder in memory, seed 1 missed none in 137 s, where it stopped for [KH10](KH10-slow-refill-and-reads.md). Seed 2 ran to its end, and missed 1 of 3,068.

Now one save ends an order and begins the next in line, and no save holds up the reading of slots. With each sync delayed by 0.8 s, and an order every 2 s that lasts 6 s, an actuator on real hosts got 30 of 30, and 5 of 30 before.
The case "an order in line…" tests it. A kill just then reports the next order as interrupted or lapsed, though it had not been handed over.

**Lost rounds.** Seed 1 saved 422 of 558 winnable rounds on the shared disk, and 119 of 124 in memory. Seed 2 saved 860 of 863 in memory. Seed 1 kept its 8 cores about 90% busy.
Its calm rounds took 0.5 to 0.85 s, and about three times as long while six hosts copied their history, so close votes were late as in [KL1](KL1-slow-steps.md).

**Still open.** Before the last fix of the table, seeds 1 and 2 missed no order on 8 cores, and seed 2 missed 5 of 2,316 when much other work shared them. That fix is for one of the five.
The other four reached their hosts under 3 s before they expired, within seconds of an actuator's restart, and messages then took 0.5 to 1 s. Each was logged as expired, which is when `Config.Missed` gets it.
With that fix, seed 1 missed 3 of 2,705. Two reached their hosts within half a second of a restart of the actuator, and under 2 s before they expired.
The third is not explained. Its host had lost its disk 23 s before, and reported the order 2 s before it expired. The actuator logged nothing for 10 s, while another on that host went on, and reported the order as expired after its next start.
Seeds 201 to 210 have not been run, and a disk whose two syncs take longer than the time between orders still costs some.

**Version 5.** With `Config.Saved` no order waits for the disk, and the gateway uses that: `TestShedWaitsForNoDiskAndNoAuthority`. An actuator that must record each order first still needs its two syncs.

**Plain actuators: built and taken out.** One save began all orders in line, and one that was about to expire did not wait for the record of the last. With saves of 22 s, 3 of 3 orders of a minute came, and 2 of 3 without.
But a crash could then bring back several finished orders, and the state is promised to be synced around each action. `Config.Saved` offers that trade already. [The patch](../patches/actuator-line.patch) has the code and its test.
A log that is appended to would halve the syncs, and leave the same bound on the rate.

**Why no default can end it.** While a sync is outstanding, an actuator can hand an order over or not. If it does and the power fails, its disk is the same as if it had not.
The next start must then hand the order over again, which may be a second close onto a fault, or drop it, which is the miss once more. The library cannot tell a close from a trip, so it waits, and tells `Config.Missed`.
A record in the mesh only moves the wait to other disks. An agent that knows which of its actions can be repeated sets `Config.Saved`.

The miss that was not explained fits a stream that stalled while its host copied history. That is a guess. The actuator now also asks its host each second for newer rounds: the case "…though the stream has stalled".
An order that reaches a starved host just before its expiry can still be late, and goes to `Config.Missed`.

**Version 7: no miss is silent.** `Open` refuses a `Config` without `Missed`, which also gets the lapsed orders if `Lapsed` is not set: `TestNoOrderExpiresInSilence`.
That deleted the path on which a start left expired tallies unverified. So every start now checks all rounds of the longest validity, as the gateway's always did.

`TestOrderComesThoughItsRecordTakesAsLongAsItLasts` is expected to fail.
