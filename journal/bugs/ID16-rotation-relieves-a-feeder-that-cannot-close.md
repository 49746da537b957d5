# ID16: a rotation relieved a feeder that could not close

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** A shed feeder had lost its permit. Another was tripped for it, and twice the order was off for a turn.
- **Cause.** The rotation asked only whether the closing gateway reported.
- **Fix.** It opens nothing for a feeder with a known bar, and names that feeder.
- **Test.** `TestRotationOpensNoReliefForAFeederThatCannotClose`, `TestReportSaysWhichOrdersCouldNotCloseABreakerAndWhoHasMovedIt`.
- **Cost and notes.** One reason in a report was not enough: a lockout that has been cleared bars the standing order, and no new one. An older script waited for that relief, and its copy only waits.
