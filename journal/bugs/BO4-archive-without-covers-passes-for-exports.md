# BO4: an archive without `covers` passed for loose exports

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** `verify` exited with 0, though a tally, a proof and the indexes were gone.
- **Cause.** That unsigned field chose the check.
- **Fix.** A first fix went by the files' names too, which anybody can change. Now any folder of loose tallies lacks an index.
- **Cost.** A folder of exports gives status 3. The manual verifies them one by one.
- **Tests.** `TestADamagedArchiveGivesTheTrueAnswerOrFails`.
