# KN27: a forced handover that seated a rotated cheat was published, and saved no round

State: fixed

Found by a model's reading of the journal: it was the cost of [TO1](TO1-rotation-by-hand-frees-a-culprit.md).

**Fix.** `publish` refuses such a manifest, names the host, and asks for its readmission or revocation. It does the same for a new authority, whose first term would count the cheat's vote.
A manifest that is installed by hand still waits, since a thief of an old key must not be able to split the mesh.

**Test.** `TestNoForcedOrFirstTermIsPublishedThatSeatsARotatedCheat`.
