# RC10: a host that was left behind handed a refused manifest to the last holders

State: fixed

Found by a model-run test of the fix of [RC2](RC2-lagging-host-refuses-what-the-mesh-runs-on.md), on real hosts. That fix caused it. A site's relay was stopped and given the manifest by hand, and the holders behind it halted.

**Cause.** Only a greeting carries the note. The host that took the manifest passed it on over the links that were up.

**Fix.** A link over which a noted manifest would go is ended, and dialled again.

**Test.** Its test went with the note `by-hand`. `TestMemberIsGivenByHandOnlyWhatNeedsNoJudgeOrWhatItCannotDoWithout` has the rule that replaced it.

**Cost.** Such a manifest takes a greeting and a check for each hop.
