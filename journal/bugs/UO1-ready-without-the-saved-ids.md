# UO1: a voter said that it was able to vote before it had the saved ids

State: fixed

Found by CI, where `TestAnIdleAuthorityWhoseHostsAreBackIsNotCalledStopped` failed once. It waited until four new hosts were ready, and stopped two. A proposal then waited for a minute.
The same steps failed about one time in three on a loaded machine. An operator who replaces disks in turn, and goes by `status --ready`, could stop an authority in the same way.

**Cause.** A start waits 1.5 s for the recent outcomes, and then counts as caught up. A new disk neither votes nor opens until enough voters have given it the saved ids, and readiness did not ask for those.
With two of four stopped they never came, so the proposal was right to wait.

**Fix.** `/readyz`, `status --ready` and the health check name each authority whose ids the host still lacks, if it has a part in the present term. The tests' `AwaitReady` asks the same. Tests that never start a quorum use `AwaitCaughtUp`, which is what it was.

**Test.** `TestHostWithANewDiskIsNotReadyUntilItHasTheSavedIDs`.

**Cost.** In a new network a voter is ready only once a quorum has started. A restart with a sound disk is as before, but for an only voter that [waits for its helpers](QA2-restored-only-voter-saves-an-id-again.md).

**Wrong guess.** That the fix of [QF5](QF5-restored-only-voter-trusts-old-traces.md) had caused it. That concerns only an only voter.
