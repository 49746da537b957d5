# IG5: a gateway whose clock was hours fast missed a shed in silence

State: partly fixed

Known issue (breaker): A gateway whose own clock is fast by more than an order's validity obeys no shed. It pages for the clock, and for each shed.

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** It tripped nothing, and did not page. At 50 minutes it paged.
- **Cause.** The hour after which an alarm ends was counted by its own clock.
- **Fix.** [Rule 4](../five-rules.md#4-a-wrong-clock-stops-closes). The hour goes by the earliest clock, and `bad_clock` pages before any order.
- **Test.** `TestGatewayWhoseClockIsHoursFastPagesForItAndForEachShed`
- **What is left.** The shed is still not carried out. `TestGatewayWhoseClockIsHoursFastObeysAShed` is expected to fail.
- **The two runs.** The gateway's clock is two hours fast, and its host gives a fresh shed. Or its clock is right, and its host gives a shed of two hours ago, and that time. The gateway gets the same bytes, and only the first wants a trip.
- **Tried.** To go by the host's clock alone. The gateway then trips, and `TestOrderComesOnceOneClockThatBeganAheadIsRight` fails: an order is handed over on the host's word.
- **Not tried.** The voters' answer to a gateway's challenge is fresh, and has no date. A quorum's signed dates would part the runs. That changes the testimony, and every use of the gateway's clock.
