# ZN11: a relief opened up to half a minute before its feeder could be released

State: fixed

Found by [the drawn nights](../switching-nights.md), in seeds 4401562, 4403426 and 4403802.

- **Cause.** The order rested on a feeder whose close was held back, and still in force. The rotation counted that one when it opened a relief, and not when it came to release.
- **Fix.** The rotation waits until that close has worked or expired.
- **Test.** `TestNoReliefOpensWhileTheOrderRestsOnAFeederThatMayYetClose` fails without it.
- **Cost.** None for the feeder that is due, which waited as long before.
