# ZF22: publish counts a binary that cannot run

State: open

Known issue (Switching): Publish counts a binary that cannot run.

Found by a model-run test of version 5, on real hosts.

- **Steps.** On three of five voters root stages the release with mode 744
- **How it shows.** `hosts` says staged, and `publish` takes the switch. Those three go back, "because it ended 3 times"
- **What is right.** `publish` refuses, and names them
- **Cause, by reading.** `daemon/launch/depot.go` `openProgram` takes anybody's execute bit
- **Tests.** None yet.
