# IG5: a gateway whose clock was hours fast missed a shed in silence

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** It tripped nothing, and did not page. At 50 minutes it paged.
- **Cause.** The hour after which an alarm ends was counted by its own clock.
- **Fix.** [Rule 4](../five-rules.md#4-a-wrong-clock-stops-closes). The hour goes by the earliest clock, and `bad_clock` pages before any order.
- **Test.** `TestGatewayWhoseClockIsHoursFastPagesForItAndForEachShed`
- **Cost.** None. The shed is still not carried out: to the gateway, a host that replays an expired shed and gives an earlier time looks the same.
