# ZR2: a second driver cost a new term its first round

State: fixed

Found by the drawn scenario `tally-comes-while-asking`, after a readmission.

**Cause.** The first opener had no vote in the old term, so it knew of no stop, and drove the handover for the slot after the one that another host had chosen.
Voters signed both starts. The earlier was certified, but they had promised to save nothing below the later.

**Fix.** A voter puts a later start off until the slot of its first has begun.

**Tests.** `TestSecondDriverCostsANewTermNoSlot`.

**Cost.** If the first driver dies, the second may have only one period left for its certificate.
