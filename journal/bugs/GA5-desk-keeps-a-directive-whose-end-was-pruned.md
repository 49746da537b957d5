# GA5: a directive stood for good where its end had been pruned unread

State: fixed

Found by reading, and shown in the desk's tests.

- **How it showed.** A dispatcher's host was away from before a resume until that was pruned. It said `STANDS DOWN` from then on, and refused restores. So too for a spared feeder, and one that was open by name.
  A gateway that had missed an `--include` refused that feeder's trips, and a second `--include` sent nothing.
- **Cause.** A recap only adds, and a desk took only additions from the gateways.
- **Fix.** A desk ends what most gateways have said for 10 s has ended. That is only its own view: voters and gateways keep to theirs. `--except` and `--include` are also sent if any gateway differs.
- **Tests.** `TestDeskThatHasMissedTheEndOfADirectiveTakesItFromMostGatewaysOnly` and `TestFeederThatOnlyItsGatewayStillSparesCanBeIncluded`.
