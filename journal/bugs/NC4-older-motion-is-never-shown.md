# NC4: a polling agent was never shown a motion that reached its host after a newer one

State: fixed

Found by a model-run test of the core. A host came back from a pause, heard of a new round, and then of an older one that was still open. That round ended inconclusive for want of the vote.

**Cause.** A cursor held one mark for motions, and took any older one for seen.

**Fix.** It lists the slots of the delivered motions that may still be open.

**Test.** `TestCursorIsShownAMotionThatComesAfterANewerOne`.

**Cost.** A byte for each motion within a deadline.
