# XD10: restore leaves feeders off and says all is well

State: open

Known issue (Dispatching): Restore leaves feeders off and says all is well.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. 18 MW rotate. A dispatcher that is held to group A restores
- **How it shows.** 12 MW stay off, with no rotation. `restore`, and `feeders` on both hosts, exit 0. No alert rule compares off with ordered that way
- **What is right.** A refusal, or attention
- **Cause, by reading.** desk/view.go `concerns` has nothing for feeders that the leader may not release
- **Tests.** None yet.
