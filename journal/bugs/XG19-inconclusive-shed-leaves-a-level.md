# XG19: a tally of "at least 30" left a level at 0

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** No other round followed, and nothing paged.
- **Cause.** `lower_bound` had another default at the level's gateway than at the proposer.
- **Fix.** It is true by default everywhere. A proposer also asks again until a tally is conclusive, for the files that turn it off.
- **Cost.** A round every `retry` (5 s) while a sag's tallies stay inconclusive.
- **Tests.** `TestTallyThatSaysOnlyAtLeastSetsALevelAndIsAskedAgain`. The case `inconclusive-shed-leaves-a-level-unset` passes.
