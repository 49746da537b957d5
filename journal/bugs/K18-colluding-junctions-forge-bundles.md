# K18: colluding junctions pass off forged bundles

State: fixed

Known as a limit of [waybills](../waybills.md), until a model-run review of version 5 showed that they could go.

- **How it shows.** A junction cites its colluder's waybill for forged bundles. Honest junctions spread them unchecked, and there is no proof.
- **Cause.** A bundle that two junctions had listed was taken on trust.
- **Fix.** Every junction checks every bundle, so the first honest one stops a forgery and charges it to its link. A true waybill still bars a proof, since honest junctions of version 5 have signed such parcels.
- **Cost.** That of [XQ7](XQ7-parcels-stall-a-junction.md).
- **Tests.** [Dockets](../dockets.md) have since replaced the check at every junction: `TestTwoForgersInARowGiveAProofShutNothingOutAndFrameNobody` and `TestEachForgeryConvictsItsSenderAndShutsNothingOut`.
