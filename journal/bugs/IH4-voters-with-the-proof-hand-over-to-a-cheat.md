# IH4: voters that held the proof handed over to a rotated cheat

State: fixed

Found by a model-run test of history, on real hosts. The proof came just before the new voters started.

**Cause.** A voter looked at its proofs when it said that it was ready, and not when it signed the stop. A driver keeps the readiness for 4 s.

**Fix.** It looks both times.

**Cost.** If the proof reaches only some voters between the two, the others stop in vain. They then give the old term no vote until the cheat is readmitted or revoked.

**Test.** `TestVoterThatWasReadySignsNoStopOnceItHoldsTheProof`.
