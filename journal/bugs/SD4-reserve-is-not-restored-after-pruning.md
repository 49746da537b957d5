# SD4: with a new state after pruning, a reserve feeder was never restored

State: fixed

Found by a model-run test of the fix of [SB3](SB3-pruned-shed-is-closed.md), on real hosts. That fix caused it.

**How it showed.** Gateways ordered "close" in a sag, and each restore was held back, though the feeder had read as restored.

**Cause.** Only a command that opens counted as a shed, so no reading could show that this one had been taken back.

**Fix.** For a row that restores, every other value of the question that it restores counts.

**Test.** Its test went with the reading of all history, which permits replace. The nearest is `TestProposerWithANewStateRestoresAShedOfLongAgo`.

**Cost.** None.
