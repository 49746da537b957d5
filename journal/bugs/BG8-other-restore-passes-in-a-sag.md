# BG8: another question's restore passed in a sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Hot oil had shed a feeder. The oil cooled at 48.8 Hz, and a gateway with no meter closed.
- **Cause.** Voters checked only the question that was restored.
- **Fix.** That of [BG2](BG2-staged-restore-passes-in-a-sag.md).
- **Tests.** `TestVotersPassNoKindOfRestoreInASag`. The case on real hosts passes.
