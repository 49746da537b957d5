# ZF22: publish counts a binary that cannot run

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** On three of five voters root stages the release with mode 744
- **How it shows.** `hosts` says staged, and `publish` takes the switch. Those three go back, "because it ended 3 times"
- **What is right.** `publish` refuses, and names them
- **Cause.** `daemon/launch/depot.go` `openProgram` takes anybody's execute bit
- **Fix.** The host asks the kernel whether its user may execute the file.
- **Tests.** `TestFileThatOnlyOthersMayExecuteIsNotStaged`.
