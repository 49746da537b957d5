# RG6: a trip pulse that outlasts `confirm_within` is sent again at each proposal

State: fixed

Found by reading, in a model-run test of the gateway.

**How it showed.** In a test on a made-up clock, for a Modbus row with no `confirm`. The gateway also pages with `mismatched`.

**Cause.** It is seen to keep its value, and then to lose it.

**Why it has no fix.** A plain coil whose RTU reboots gives the same bytes, and must be shed again: `TestLatchedCoilIsWrittenInEachEventAndWheneverItLosesItsValue`, `TestWhatGatewaysShedMayBeUndoneByHandOnceTheEventIsOver`. Only the file can tell them apart, by `confirm` or a longer `confirm_within`. A close is not repeated.
Nor does the time tell, since a pulse may have any length and an RTU may reboot at any moment.

**Failed attempt.** To count each answered command to such a row as a pulse for the rest of its event, even if the coil was seen to keep it. The pulse then went once, and the rebooted RTU was never shed again, which loses a shed.

**Test.** Its expected failure became `TestLongPulseIsNotTakenForACoilThatHasLostItsValue`.

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. Nothing is learned of an output any more. An undeclared one is sent at most once in an event.
Tests: `TestLongPulseIsNotTakenForACoilThatHasLostItsValue`.
