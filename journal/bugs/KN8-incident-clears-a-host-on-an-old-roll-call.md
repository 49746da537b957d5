# KN8: `incident` cleared a host on an old roll call

State: fixed

Left over from [EO6](EO6-host-behind-the-accused-clears-it.md).

- **How it showed.** A host was cut off just after a roll call, and a proof arose beyond the cut. `incident` there exited with 0.
- **Cause.** A roll call served again for 6 s, and 30 ms more for each host.
- **Fix.** `incident` and `archive` ask for one that begins after their call, with `afresh` in `Hosts`. A host of version 7 does not heed that, so there they wait until its last has lapsed, and ask again.
- **Cost.** After four in a row, each waits up to 6 s, so that a viewer cannot load the mesh.
- **Tests.** `TestHostThatWasCutOffJustAfterARollCallClearsNobody`, `TestWatcherWhoKeepsAskingAfreshGetsNewAnswersAtASlowPace`.
