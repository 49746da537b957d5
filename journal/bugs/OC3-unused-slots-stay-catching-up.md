# OC3: unused slots read `catching up` on hosts that had not pruned them

State: fixed

Seen by [a model-run check of the clients' record](../outside-check-7.md), and traced by a later test of history. Three of seven voters pruned while they were cut off, and their term ended before the cut healed.

- **Cause.** They held a claimed mark, and pledged nothing below it, so no quorum could. The others took only synced marks of an ended term.
- **Fix.** They take a claimed one too, once over a third of its voters have shown it under their present keys.
- **Test.** `TestUnusedSlotIsReadThoughAMinorityPrunedAloneBeforeItsTermEnded`.
- **Not chosen.** To take it from anyone: a thief of a third of the former keys could have old slots read `archived`. To pledge below it: those voters have forgotten their open slots there.
- **Cost.** None was seen.
