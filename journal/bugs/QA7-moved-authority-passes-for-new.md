# QA7: after a move, an authority whose rounds were all pruned passed for new

State: fixed

Found by a model-run test of handovers, on real hosts. `decisions` exited 0 without those rounds.

**Cause.** A motion named the round before it by the marks of the host's own term alone.

**Fix.** It goes by a replaced term's mark too.

**Test.** `TestNewVotersKnowWhatWasPrunedAfterTheMoveWasDrafted`.

**Cost.** None.
