# XQ7: parcels stall a junction

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A manifest of the brief's size has had six small changes. A faulty voter sends the opener two parcels a second, with a spoilt seal and waybills under old manifests. Then it stops relaying.
- **How it shows.** The opener uses 1.4 cores, against 0.07, and its flooded replies wait. One or two of 20 rounds are lost. There is no proof.
- **What is right.** Floods bring the votes, and no round is lost.
- **Cause.** block/parcel.go `Excused` calls `chain.At` and `Graph` for each waybill and each forgery, with numbers that the peer chose. Three such manifests already exceed `recentBytes`. junction/check.go `blame` does that before it looks whether the way is muted.
- **Fix.** [Waybills](../waybills.md) are deleted, so a junction takes nothing on trust. It looks for an excuse only before it draws up a proof: under the present manifest, and for a way that is not muted. It has no proof checked that would need an old manifest's graph, and the check of any proof needs one manifest at most. A parcel that waits is copied out of its frame.
- **Cost.** Every junction checks every bundle again: about 9,000 checks a period on a hub of 800 hosts, against 2,650, by the earlier measurements.
- **A first fix** looked for no excuse at all. A junction then handed its own host proofs that a true waybill refuted: 21 for 2,000 forgeries.
- **Tests.** `TestTwoForgersInARowGiveAProofShutNothingOutAndFrameNobody`. With [dockets](../dockets.md) no junction reads a waybill, or a past manifest's graph.
