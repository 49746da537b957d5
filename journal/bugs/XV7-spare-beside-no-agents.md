# XV7: a host was to spare with no agent left

State: fixed

Found by a model-run test of the console.

- **How it showed.** Spare read 1 of 5, and the host's panel said that nothing was known against it.
- **Cause.** Both went by hosts only.
- **Fix.** Spare is 0 once too few agents vote. A host's panel names its stopped agents. A round's panel says that its list is of hosts with no ballot; silent agents have a list of their own.
- **Cost.** None that is known.
- **Tests.** `TestVotingHasStoppedOnceTooFewAgentsVoteThoughTheirHostsRunOn`, `TestAHostsPanelNamesItsStoppedAgent`. Each fails without its part of the fix.
