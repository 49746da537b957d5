# PD3: leaving a branch undid its revocations without a word

State: fixed

Found by a model-run test of the operator's tools.

**Cause.** The kept branch still trusts a key that only the other had revoked or replaced.

**Fix.** `--leave-branch` refuses until the kept branch has shut those keys out too. Revoking the wrong host is a likely reason for a second manifest, so `--trust-again` names the exceptions.

**Test.** `TestNoBranchIsLeftThatAloneHasShutOutAKey`.

**Cost.** One more manifest, or one more option.

**Failed attempt.** At first the command only named those hosts, after it had trusted them again.
