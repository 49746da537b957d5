# PD3: leaving a branch undid its revocations without a word

State: fixed

Found by a model-run test of the operator's tools.

**Cause.** The kept branch still trusts a key that only the other had revoked or replaced.

**Fix.** `--leave-branch` names those hosts and operators. It does not refuse, since revoking the wrong host is a likely reason for the second manifest.

**Test.** `TestLeavingABranchNamesTheKeysThatOnlyItHadShutOut`.

**Cost.** None.
