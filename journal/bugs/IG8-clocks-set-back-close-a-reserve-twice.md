# IG8: clocks that were set back closed a reserve twice in a sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The reserve had tripped on a fault, and was closed onto it again.
- **Cause.** The second shed sorted before the first, and only earlier closes were looked for.
- **Fix.** [Rule 4](../five-rules.md#4-a-wrong-clock-stops-closes). A close that has left spends the reserve, whatever its date.
- **Test.** `TestClocksThatAreSetBackCloseNoReserveTwiceInASag`
