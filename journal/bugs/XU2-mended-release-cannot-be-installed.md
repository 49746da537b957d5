# XU2: mended release cannot be installed

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A switch that cannot be undone goes to a build that dies. Stage a mended release, and install the manifest that names it
- **How it shows.** **The whole mesh stays down.** `install` exits 0, and says that the manifest "is left out, since only the running mesh can judge it". No host runs to `publish` at. K40 knows the failing build, and not that its cure fails
- **What is right.** The hosts run the mended release
- **Cause.** `change/step.go` `needsPublish` lets only `goesBack` by, and `Switch.Undoes` needs `CanGoBack`. `change/doors.go` `Installable` drops it. Copying the file into `manifests/` works
- **Fix.** `manifest install` gives switches to a host whose `release.json` shows that it is stranded (`Record.Stranded`, `change.Rescuable`). For any other state, such as a lost record or a build that fails long after it settled, there is `--mesh-is-down`.
- **Cost.** Such a switch is not judged by `publish`.
- **Tests.** `TestMendedReleaseIsInstalledByHandAfterAFailedSwitchThatCannotBeUndone`.
