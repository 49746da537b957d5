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
