# IG10: clocks that were set back made a restore forget a lockout

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A lockout that was set just after the shed was forgotten, and the feeder closed.
- **Cause.** The shed's moment was worked out from the two orders' dates.
- **Fix.** [Rule 4](../five-rules.md#4-a-wrong-clock-stops-closes). The permit also keeps the moment of its trip, since the boot, for steps too small to be noticed.
- **Test.** `TestClocksThatAreSetBackALittleHideNoLockout`
