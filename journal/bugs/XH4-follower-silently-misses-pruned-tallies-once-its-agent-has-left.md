# XH4: a follower misses pruned tallies in silence once its agent has left

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** An agent was away while five tallies were saved and pruned, and a manifest took it out of that authority. Its cursor got none of them, and no `data_loss`.
- **Cause.** Reads through the mesh, recalls, late failures and errors each had their own test of whom they served, and all passed over a place that had been left.
- **Fix.** One rule for all, in [the account of what a cursor is owed](../what-a-cursor-is-owed.md). Such a place ends where the agent's last term does.
- **Cost.** The host reads that term's last slots through the mesh, once for each cursor.
- **Tests.** `TestAgentThatHasLeftGetsThePrunedRoundsOfItsTerms`, `TestAgentThatHasLeftIsToldOfAGapOnlyIfItHasOne`, `TestAgentThatHasLeftIsToldOfRoundsThatAllArchiversHaveLost`.
