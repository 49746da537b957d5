# ID3: a returning host tripped a feeder that a person had closed

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** The order's giver was down at the close, and then led again.
- **Cause.** Only a desk that had seen the close knew of it.
- **Fix.** The gateway reports who has closed a breaker, and when. It refuses that trip, and no desk picks the feeder.
- **Test.** `TestHostThatHasMissedAPersonsCloseLeavesThatFeederOutOfTheOrder`.
- **Cost and notes.** It holds for any feeder that a person closes during an order, shed or not.
