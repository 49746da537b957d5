# UB1: gateways closed a feeder that an operator had tripped, if that round was pruned while younger than the cap on validity

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** An operator tripped the feeder while the gateway was down. The order expired, and was pruned with `--keep` below the cap. The gateway came back, and obeyed a proposal to close, with no alarm.

**Cause.** Only the backlog and a new state noted pruned slots. A slot that could still hold an order in force was settled like an empty one.

**Fix.** Each reading notes a pruned slot that the state has not read. The backlog's place is saved once it has passed a round, so that a later start knows what was read.

Empty slots are read only every 30 s, so with a short `--keep` that alone would hold back the restores of a gateway that never stopped.
A slot counts as read if the stream has been followed since before it, and the host finds no gap in its cursor.

**Dropped.** To believe the next motion's word that there was no round, since its opener may have missed one. And to move the backlog's place on at a stop, which broke a test of [SB3](SB3-pruned-shed-is-closed.md)'s fix.

**Test.** `TestNoOldOrderPassesForANewOne`, the case of the pruned slots that could still hold an order in force, and that of the slots that were followed.

**Cost.** About two more saves a minute while rounds are held. If a gateway stops within a minute of a round, and that is pruned before its next start, a breaker that does not read as closed needs one close by an operator.
