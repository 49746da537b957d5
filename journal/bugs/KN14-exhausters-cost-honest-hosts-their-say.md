# KN14: a few hosts that exhaust their neighbours cost honest hosts their say

State: open

Known issue (late): A few compromised hosts that keep their neighbours busy can make rounds miss, keep honest voters out of tallies, and delay their news of outcomes.

Found by a model-run reading of the journal and the code, in [the plays of regions](../regions-played-again.md).

- **How it shows.** With five `exhaust` hosts, on seed 690111, 2 of 1,175 owed rounds were missed. Three hosts lost their say in some authorities, and one was not told of nine outcomes before the play was stopped. It has not been played again since [KN20](KN20-voters-never-told-of-saved-rounds.md) was fixed.
- **Where to look.** The shares that `mesh/relay` gives to floods. Most of the extra bytes belonged to rounds, and few to audits.
- **Test.** None yet. No test bounds what an exhauster costs far hosts.
