# K30: agents were silent for no known reason

State: open

Known issue (Voting): A round on amounts was twice inconclusive, with agents silent for no known reason.

Found by a model-run review of version 5's manual, journal and tests.

It was seen twice, in [an outside check](../outside-check-5.md). No test shows it, and no fix has been tried.

**Very likely the checker's own fault.** [The check of version 7](../outside-check-7.md) saw it again in the same probe, and then timed it. All of that probe's agents share one process with the other probes, which verify pairings in it.
In each of the five silent rounds that were printed with their timings, that process had stalled, and the votes had left after 0.9 s or not at all. With few probes beside it, 66 rounds of 66 were right.
