# TA7: retiring old voters while their handover waited stopped the authority for good

State: fixed

Found by a model-run check of clients' records, on real hosts. An authority was moved while two new voters were down, and the next manifest retired two of the four old ones. No round was saved again without an override.

**Cause.** The review takes the last manifest's term for the one in force. `publish` asked only whether a quorum of a term would be gone, and not whether one would be left.

**Fix.** `publish` refuses a manifest whose retirements leave an earlier term without a quorum, until it knows that a later term has begun. A revocation or an override passes.

**Test.** `TestHostsThatAHandoverStillNeedsAreNotRetired`.

**Cost.** One more question to the voters at such a retirement. A host that reaches too few of them, and has not heard of the handover, refuses.
