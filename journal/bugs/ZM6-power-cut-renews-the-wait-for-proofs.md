# ZM6: a power cut made a host wait again for witnesses that it had heard

State: fixed

Found by the simulator (seed 72009113 at 3bcdd310).

**Cause.** A host with a new disk hands over no other host's message until enough witnesses have told it of the proofs. It heard them, delivered, and lost power 0.2 s later, before it had synced the end of that wait.
Too few witnesses were left by then, so acknowledged messages stayed in its inbox.

**Fix.** The wait ends after a sync.

**Tests.** `TestHostThatHasHeardOfTheProofsNeedsNoWitnessAfterAPowerCut`.

**Cost.** One sync at a start with a new disk. If that fails, the host carries on, and a power cut can still renew the wait.
