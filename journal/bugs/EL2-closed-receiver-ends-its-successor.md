# EL2: a receiver that had been closed ended its successor

State: fixed

Found by the outside check, frozen at random on a very busy machine. An agent closed its `Mail` and opened another, which ended with "another receiver has attached for this agent".

**Cause.** An exchange is still read after its program has hung up, since its last messages are wanted. A successor waits for it only if the host has seen the hang-up by then.
Otherwise the old exchange's first request could be read last, and take the receiver's place. [XM13](XM13-abandoned-receive-ends-its-successor.md) had mended that for the plain call alone.

**Fix.** An exchange that has hung up, and whose agent has opened a later one, does not begin to receive (`succeeded` in `api/presence.go`).

**Cost.** None that we know of. A receiver that shuts its side at once, while its agent opens another exchange, is told to call again.

**Test.** `TestReceiverThatHasHungUpBeforeItsFirstRequestIsReadEndsNoSuccessor`.
