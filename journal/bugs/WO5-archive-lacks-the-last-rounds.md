# WO5: `archive` exited with 0, and lacked rounds that were saved just before

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** With a deadline longer than the period, a run just after a saved round called the archive up to date, and did not hold that round. The next run added it, but a last run has no next.
- **Cause.** An unused slot stays open until its deadline. The run took the first open slot for the present.
- **Fix.** If an outcome lies behind that slot, the run waits until all slots that had begun before it are past their deadline, and goes on.
- **Test.** `TestArchiveThatIsCalledUpToDateHoldsTheRoundJustSaved`.
- **Cost and notes.** Such a run takes a deadline and a period longer. The waits of several authorities overlap. Status 1 in place of the wait would have failed every run on a busy mesh.
