# IC6b: a rogue opener can take one turn across a cut region

State: open

Known issue (late): If an intruder keeps an honest opener's claims from the voters of a region, a rogue opener can take one of its turns in every 1,000 slots.

It is what the fix of [IC6](IC6-claims-keep-to-a-cut-region.md) leaves. No voter answers a claim, so its author learns that they have not heard it only when a rival opens the slot.

**Test.** `TestFirstTurnIsKeptBesideASquatterThatBidesItsTime` is an expected failure.

**A fix to try.** A few voters could answer each claim by route, and a claim with no answers go wide.
