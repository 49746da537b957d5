# ZH2: an RTU that was silent after an order's close took that feeder out of the rotation

State: fixed

Found by a model-run test of the fix of [ZN3](ZN3-order-trips-an-unseen-close.md), on real hosts.

- **Cause.** That fix caused it. A close that showed over 10 s after its command was by an unknown hand, which now kept the order from the feeder.
- **Fix.** A step's close is its own if no reading has shown it to fail.
- **Test.** `TestStepsCloseIsItsOwnThoughTheContactIsReadOnlyMuchLater` fails without it.
- **Limit.** If the close fails and a crew closes the breaker, both while nothing can be read, the order may trip it again. The gateway sees the same in both runs.
