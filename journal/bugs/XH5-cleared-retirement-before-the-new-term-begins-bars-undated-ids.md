# XH5: cleared retirement before the new term begins bars undated ids

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. An authority with a long period (40 s here) is moved to other hosts. The old hosts are cleared and retired before the slot ends
- **How it shows.** `clear` agrees, though `status` shows the handover waiting and the new voters copying. Ids with no date are then refused as "history is lost", which lasts 24 h. Nothing is lost
- **What is right.** `clear` refuses until the new term has begun
- **Cause.** `history/lastcopies.go`, `outlives`, takes a certified start for a finished handover, though it lies ahead, and ends the old term at its last round. The old voters leave before they can seal, so `losslessFrom` notes a loss
- **Fix.** For a clearance, hosts count a term as begun only from its first slot, and no longer from its certificate.
- **Cost.** `clear` can refuse for one more period.
- **Tests.** `TestOldVotersAreNeededUntilTheNewTermsFirstSlot`.
