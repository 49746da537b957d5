# ID6: a host that had been down passed over the feeder that was off least

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** One feeder had 35 s off, and the others 59.
- **Cause.** It got the newest steps first, booked a guess for one turn, and none for those between.
- **Fix.** A booking is amended once that turn's own steps have come.
- **Test.** `TestHostThatWasAwayForSomeTurnsHasTheSameLineAsOneThatWasNot`.
- **Cost and notes.** The first fix passed the test and not the script: reports had come before the steps, and joined two turns. The test now has both sequences.
