# XQ7: parcels stall a junction

State: open

Known issue (Dealing with an intruder): Parcels stall a junction.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A manifest of the brief's size has had six small changes. A faulty voter sends the opener two parcels a second, with a spoilt seal and waybills under old manifests. Then it stops relaying.
- **How it shows.** The opener uses 1.4 cores, against 0.07, and its flooded replies wait. One or two of 20 rounds are lost. There is no proof.
- **What is right.** Floods bring the votes, and no round is lost.
- **Cause, by reading.** block/parcel.go `Excused` calls `chain.At` and `Graph` for each waybill and each forgery, with numbers that the peer chose. Three such manifests already exceed `recentBytes`. junction/check.go `blame` does that before it looks whether the way is muted.
- **Tests.** None yet.
