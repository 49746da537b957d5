# IG9: clocks that were set back ended an operator's hold

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The gateways' restore closed the held feeder.
- **Cause.** The shed by hand now lay ahead, and was void. A void order held nothing.
- **Fix.** [Rule 4](../five-rules.md#4-a-wrong-clock-stops-closes).
- **Test.** `TestHoldFromClocksThatRanAheadLastsUntilAPersonEndsIt` and `TestAfterTheClockIsSetBackOnlyAPersonClosesWhatIsOff`
