# PK1: a standby behind a dropper kept slots that it could not save

State: fixed

Found by model-run plays of 48 slow hosts with two relays that drop half of the votes: 4 of 24 seeds missed an owed round.

**Cause.** A standby behind a dropper took a slot. Enough ballots leaked through for a tally at the last moment, and nobody endorsed it. But a round with a tally counted as only slow, so its host was acting, and opened the next slot at once. The host that had saved last could have saved it.

**Fix.** A host that is taking over counts its own round as slow only once the tally is endorsed. None of those 24 seeds then missed an owed round.

**Test.** `TestStandbyWhoseTallyNobodyEndorsesLeavesTheNextSlotToTheHostThatSavedLast`.
