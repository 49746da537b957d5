# EO5: on a voter, `decisions` left out the rounds that the archivers held

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** With all hosts up, a voter listed one of six rounds, named the rest as pruned, and exited with 1.
- **Cause.** The list began at the voters' oldest round. Only `archive` had [NO2's fix](NO2-first-archive-on-a-voter.md).
- **Fix.** Both follow the motions back through the archivers, with the same code.
- **Cost.** Those rounds are read twice. If no round lies in the 256 slots before `--to`, the later pruned ones are read too.
- **Tests.** `TestVoterListsTheDecisionsThatOnlyArchiversHold`.
