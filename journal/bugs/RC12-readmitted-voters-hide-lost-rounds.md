# RC12: once lost voters were readmitted, `decisions` exited with 0 without their rounds again

State: fixed

Found by a model-run test of the fix of [RH2](RH2-lists-pass-over-overridden-voters.md), on real hosts.

**Cause.** A voter counted as gone only while no host had its name. One that was rebuilt has none of its rounds either.

**Fix.** It counts as gone unless it has the term's key, or one that it has rotated to. Stranded slots go by the same function.

**Test.** The last step of `TestNoListIsCalledWholeWithoutTheRoundsOfOverriddenVoters`.

**Cost.** None.
