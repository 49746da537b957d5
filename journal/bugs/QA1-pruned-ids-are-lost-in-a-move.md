# QA1: new voters forgot what was pruned after their manifest was drafted

State: fixed

Found by a model-run test of handovers, on real hosts. A pruned id was saved again, and a cursor passed its tally with no `data_loss`.

**Cause.** A replaced term's mark was cut back to the next manifest's date, which is that of its draft, and stayed so.

**Fix.** Once the term's end is known, the host takes the mark again as far as that, and copies the ids below it.

**Test.** `TestNewVotersKnowWhatWasPrunedAfterTheMoveWasDrafted`.

**Cost.** A thief of a former quorum can make that term's slots without an outcome read `archived` up to its end, and not only up to the draft.
