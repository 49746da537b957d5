# XU2: mended release cannot be installed

State: open

Known issue (Recovering and upgrading): Mended release cannot be installed.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A switch that cannot be undone goes to a build that dies. Stage a mended release, and install the manifest that names it
- **How it shows.** **The whole mesh stays down.** `install` exits 0, and says that the manifest "is left out, since only the running mesh can judge it". No host runs to `publish` at. K40 knows the failing build, and not that its cure fails
- **What is right.** The hosts run the mended release
- **Cause, by reading.** `change/step.go` `needsPublish` lets only `goesBack` by, and `Switch.Undoes` needs `CanGoBack`. `change/doors.go` `Installable` drops it. Copying the file into `manifests/` works
- **Tests.** None yet.
