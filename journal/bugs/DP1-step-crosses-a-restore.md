# DP1: a step of a replaced order was saved after the restore

State: open

**Found** once, by the [model-run outside check](../outside-check-5.md), with two dispatchers' hosts. One's restore was confirmed. In the next slot the other's step of the old order was saved, and that host put the restore back 1.7 s later.
The step opened nothing. One that opens would, by reading, trip a feeder after a confirmed restore.

**Likely cause,** not traced. A voter holds a step whose proposer did not know the last one, but may not yet know a step of the slot just before.

**To try.** Have a gateway obey a step only if it names the step that stands. There is no test yet.
