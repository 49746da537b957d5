# FO3: plan said "decides" where voting would stop

State: fixed

Found by a model-run test of the operator's tools. Five of seven voters are a quorum, but cannot give 75%. And a revoked host stays in the office's files, where `plan` counted it.

**Fix.** An authority decides only if the agents within reach can give the winning share; `status` had the same gap, and now says so too. `plan` reads the manifests beside the topology, and leaves out the hosts that they have revoked or retired, with a remark. It sizes the links and hosts that are left.

**Tests.** `TestPlanCallsAnAuthorityDownWhoseQuorumCannotGiveTheWinningShare`, `TestPlanLeavesOutAHostThatTheOfficeHasRevoked`.

**Cost.** None that is known.
