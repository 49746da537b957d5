# JX5: connected voters were never told of saved rounds

State: fixed

Seen at full size on mixed links, and under attack on slow hosts.

**Causes.** One host voted in 14 authorities behind 256 kbit/s, and their calls alone needed more than that. A voter with no lock waited over 10 s before it asked. And a host with a full loop kept one outcome in each piece of work that can wait.

**Fix.** Calls have no bitmaps, and the middle steps of a round keep off slow links while the others are a quorum. A voter asks for an outcome that is due. Checked outcomes are kept within 100 ms. [The journal](../scopes.md) has the figures.

**What failed.** Dropping stale calls at the relay did not help: the last voter took 20.3 s at p99, against 18.2.

**Limit.** A host that has more work than time is still late, and so is one whose link cannot carry a motion and an outcome for each of its authorities.
[In three plays](../regions-played-again.md) of `slow-regions` every voter was told within 2 s of the opening. Beside exhausters one was not, nor was one in `large-utility`.

**Tests.** `TestVoterOfManyAuthoritiesBehindASlowLinkGetsEachOutcomeInTime`, `TestVoterThatMissedAWholeRoundOfARunAsksForItsOutcome`, `TestVoterThatHeardOnlyTheMotionAsksForItsOutcome` and `TestVoterWhoseLoopIsFullStillKeepsAnOutcomeThatHasCome`.
