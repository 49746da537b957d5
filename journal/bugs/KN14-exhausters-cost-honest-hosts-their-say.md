# KN14: a few hosts that exhaust their neighbours cost honest hosts their say

State: open

Known issue (late): One compromised host that keeps slow neighbours busy can make half of the rounds miss. A few can keep honest voters out of tallies, and delay their news of outcomes.

Found by a model-run reading of the journal and the code, in [the plays of regions](../regions-played-again.md).

- **How it shows.** With five `exhaust` hosts, on seed 690111, 2 of 1,175 owed rounds were missed. Three hosts lost their say in some authorities, and one was not told of nine outcomes before the play was stopped. It has not been played again since [KN20](KN20-voters-never-told-of-saved-rounds.md) was fixed.
- **Where to look.** The shares that `mesh/relay` gives to floods. Most of the extra bytes belonged to rounds, and few to audits.
- **Test.** `TestAttackCostsSlowHostsNoRoundThatTheySaveWithoutIt` has an expected failure. Thirty hosts that are 18 times slow save every round, and beside one exhauster they miss 9 of 16.
  In other plays two exhausters cost 21 of 23 at 16 times, and 1 of 12 at 6 times. So on slow hosts it is far worse than we had written.
