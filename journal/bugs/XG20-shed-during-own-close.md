# XG20: a shed that came during the gateway's own close was not tripped

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The RTU took 0.9 s over the close. The feeder stayed closed in the sag, and paged.
- **Cause.** The breaker still read open, so the shed counted as done.
- **Fix.** [The rule for readings](../closes.md#when-an-order-is-done). If the close shows only later, the sheds in force are tried again.
- **Cost.** None.
- **Tests.** `TestShedThatComesDuringTheGatewaysOwnCloseIsTripped`, `TestShedIsTrippedAgainIfTheGatewaysOwnCloseTakesLate`. The case `shed-during-the-gateways-own-close-is-not-tripped` passes.
