# RV22: an urgent shed was followed by the restore that it had passed

State: fixed

Found by a model-made review, and shown on real hosts. The manual allowed it, but also advised `urgent` for vital proposals.

**Fix.** What an urgent proposal passes is refused, if it is the same agent's. A gateway then asks again at once under a new id, while it still has the need. A dispatcher's host plans its step again.

**Cost.** An agent that mixes routine and urgent proposals must give the routine ones again.

**Tests.** `TestWaitingProposalIsRefusedOnceAnUrgentOneHasGoneFirst`, `TestUrgentProposalKeepsItsRetryAndWhatItPassedIsRefused` and `TestShedThatAnUrgentQuestionHasPassedIsPutAgainAtOnce`. The step's second planning has no test of its own.
