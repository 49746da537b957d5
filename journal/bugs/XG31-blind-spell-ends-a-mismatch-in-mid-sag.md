# XG31: a blind spell ended an alarm in the midst of a sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A shed feeder was reclosed in a sag, and paged. After the meter had been down for 12 s, the alarm was gone for good.
- **Cause.** No reading was taken for no sag.
- **Fix.** Only readings that show a calm end an event.
- **Tests.** `TestBlindSpellEndsNoMismatchInASag`. The case on real hosts passes. It fails without the fix.
