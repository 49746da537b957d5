# GT8: a docket in parts could be packed for ever

State: fixed

Found by a model-run reading of [dockets](../dockets.md), and shown in the simulator. It was in no release.

- **How it showed.** A thin link refused a parcel, and the next batch came before the clock had moved. The junction filled parcels until its memory ran out.
- **Cause.** The loop over a docket's parts went by the marks of what a way has carried, and those are forgotten at a refusal.
- **Fix.** It goes by its place in the docket.
- **Tests.** `TestDocketInPartsLeavesThoughItsLinkHasJustRefusedAParcel`.
