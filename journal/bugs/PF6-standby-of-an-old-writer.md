# PF6: an upgraded standby repeated the pulse of a writer of version 3

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** The old writer pulsed and was stopped for its upgrade. The standby pulsed again.
- **Cause.** The fix of [NG6](NG6-standby-never-sends-a-first-shed.md) took silence to mean that nothing was sent.
- **Fix.** A writer that tells holds a claim that says so. Under any other, a standby takes each pulse as sent.
- **Test.** `TestUndeclaredPulseIsSentAtMostOnceInAnEvent`.
- **Cost.** Until the writer is upgraded, its standby sends no coil's very first shed, and pages.
