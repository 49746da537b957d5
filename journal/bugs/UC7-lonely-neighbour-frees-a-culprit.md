# UC7: a neighbour that held the proof took a culprit's rotation while it was alone

State: fixed

Found by a model-run test of the fix of [TO1](TO1-rotation-by-hand-frees-a-culprit.md), on real hosts. One host had the rotation by hand, and its five neighbours refused it. After a blackout they came back 20 s apart, each took it, and the cheat voted again.

**Cause.** A host that is cut off has nobody to ask, so it [overrides its refusal](RC2-lagging-host-refuses-what-the-mesh-runs-on.md). It overrode the one that rests on its own proofs too.

**Fix.** That refusal stands, whoever is within reach.

**Test.** `TestNeighbourThatIsAloneFreesNoCulprit`.

**Cost.** If all other hosts got such a rotation by hand, a host that missed it and alone holds the proof stays unlinked. Its log says why.
