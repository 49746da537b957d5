# ID14: a dispatcher on a new host closed 24 MW at once

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** Its host showed nothing off, and `restore` planned nothing.
- **Cause.** The desk judged old steps by today's grants and took none, yet its next step claimed to know them.
- **Fix.** A step is judged by the table of its date too. If no table allows the newest, the next step keeps its feeders.
- **Test.** `TestMovedDispatcherRestoresInStagesWhatItsOldHostHadShed`.
- **Cost and notes.** A table is dated when it is drafted, so `withTrips` stays for the steps until it is published. The script now came to its restore while the sag's shed was in force, so its copy waits 35 s more. That still fails on the last release.
