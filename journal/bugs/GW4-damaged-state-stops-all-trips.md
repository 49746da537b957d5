# GW4: a gateway with a damaged state file never started again, and missed every shed

State: fixed

Found by a model-run test from outside, which cut the power just after it had restored a state.

**How it showed.** With `orders.state` empty, the gateway exited with status 1 at every start. With that file deleted, it tripped.

**Cause.** Only the writes had been taken off a trip's path. A start still ended if the actuator refused its file, if the lock or the folder could not be made, as on a read-only or full disk, or if the gateway's own file was of a later release.
That file also had no checksum, so a wrong digit was believed, and one that did not parse was written over with no page.

**Fix.** Both files have one sealed form, in `internal/daemon/durable`. One that cannot be used counts as lost, and ends all permits. The first write renames it, and fails if it cannot, so nothing is written over even when a read-only disk comes back.
`bad_disk` pages while such a file is in the folder, which needs no memory across restarts. A gateway that cannot take its lock trips, and writes no state. Only a lock that another process holds refuses a start.

**Not chosen.** Setting the lock aside too: one that cannot be opened may be held by another user's gateway. Reading an unreadable file again later: by then it lacks what was switched meanwhile.

**Limits.** An actuator without `Config.Saved` still refuses, since its program relies on the record.

**A disk that hangs.** Up to version 5 a start waited for it, and tripped nothing. It now tries the folder in the background. After 5 s it runs as a gateway with no folder does, and starts anew with its state when the folder answers.
Test: `TestGatewayTripsThoughItsDiskHangsAtItsStart`. The program and its settings must still be readable, and a hang that begins in the moment between that try and the reading of the state still stops the start.

**Tests.** `TestWholeGatewaysTripAndPageWithAnEmptyRecordOrNoFolderOrNoLock`, `TestStateThatCannotBeUsedIsSetAsideWholeAndEndsOnlyThePermits`, `TestOrdersComeThoughAStateThatIsSavedInTheBackgroundCannotBeUsed`.
