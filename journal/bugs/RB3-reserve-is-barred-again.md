# RB3: gateways still never closed a reserve feeder again in four ordinary cases

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** Their close was held back after a new state folder, with separate coils, after an opening that was given twice, and after 14 sags.

**Cause.** Whether an opening was a shed was guessed from the order before it, which each case had lost.

**Fix.** The file says it, with `reserve = true`. See [RB1](RB1-gateways-undo-an-operators-open.md).

**Test.** `TestReserveFeederIsClosedOnceInAnEventWithNoPermit`, `TestCloseWaitsForItsDeviceItsDiskItsPositionAndTheAuthorities`.

**Cost.** As for RB1: a file of version 3 for a reserve feeder needs that key.
