# KH7: pruning stalled although every voter was shown the archive

State: fixed

Found by the simulator. The voters held 1, 3, 1 and 3 agents, and one with 3 restarted in a round. It was never allowed to recover, so the slot stayed open.

**Cause.** `outweighs` asked whether the smallest other voters hold under a third of the agents, and not whether they make a quorum with the restarted one.

**Fix.** It now asks exactly that, by a subset sum. Deleting the test would be unsafe for 3, 2, 1 and 1. A test showed both.

**Cost.** None that is known.

**Since version 7** [referees count by hosts](../three-trips.md), so all the others can speak for any voter, and `outweighs` is gone. `TestAllTheOthersCanSpeakForAVoterHoweverHeavy` took that test's place.
