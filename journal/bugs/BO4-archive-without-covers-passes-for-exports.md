# BO4: an archive without `covers` passed for loose exports

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** `verify` exited with 0, though a tally, a proof and the indexes were gone.
- **Cause.** That unsigned field chose the check.
- **Fix.** A file that is named as an archive's chooses the stricter check too. Once they are renamed as well, nothing tells them from exports or an incident's evidence, which rightly skip rounds. So the verdict now says that it cannot show that no round is missing.
- **Cost.** None that is known.
- **Tests.** `TestADamagedArchiveGivesTheTrueAnswerOrFails`.
