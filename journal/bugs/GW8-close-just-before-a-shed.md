# GW8: a breaker that is closed just before a shed is not tripped

State: fixed

Found by the [model-run outside check](../outside-check-5.md#on-the-release), in `field` with seed 1300004.

- **How it shows.** A crew closed an open breaker 38 ms before the gateway had a shed. The last reading still said open, so the shed counted as done. The next reading then looked like a close after the shed, and the gateway paged with `mismatched`. A second gateway tripped it after 3.5 s.
- **Fix.** [The rule for readings](../closes.md#when-an-order-is-done).
- **Cost.** A breaker that reports only changes gets one needless trip for each shed that finds it open.
- **Tests.** `TestBreakerThatIsClosedJustBeforeAShedIsTripped`, `TestBreakerThatLastReadOpenLongAgoIsTrippedOnceAndPagesNobody`.
