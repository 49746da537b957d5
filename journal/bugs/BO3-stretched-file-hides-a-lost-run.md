# BO3: a file that claimed more slots hid a deleted run

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** `decisions` and `incident` exited with 0, and had none of three tallies.
- **Cause.** A changed file cast doubt only on the slots that the index gave it.
- **Fix.** It casts doubt on those that it claims as well. Both commands also read files that are out of their place, and name those that are no mere copies.
- **Cost.** None that is known.
- **Tests.** `TestADamagedArchiveGivesTheTrueAnswerOrFails`.
