# UB2: gateways' second close of a reserve feeder was confirmed with no command, after one "device busy"

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** The close coil still held the last close, and an operator had opened the feeder by another coil. The device refused the next close once, and the alarm ended 0.25 s later.

**Cause.** The fix of [TB1](TB1-repeat-is-confirmed-after-a-fault.md) left out every proposal to close, but for a restore by a coil of its own.

**Fix.** It leaves out only a restore by the output that sheds.

**Test.** `TestReserveFeederIsClosedOnceInAnEventWithNoPermit`, `TestCloseWaitsForItsDeviceItsDiskItsPositionAndTheAuthorities`.

**Cost.** Such a close is `held_back` if it is from before the start, as an operator's is.
