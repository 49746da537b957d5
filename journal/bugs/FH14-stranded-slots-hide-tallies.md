# FH14: over 64 stranded slots hid older tallies from new voters

State: fixed

Found by a model-run test of rounds. Two of four voters died, the opener went on, and the operator forced a handover. The new voters said that they were whole without the older tally, and their archive lacked it.

**Cause.** A voter ignores overdue rounds past 64. The copier took a page that ended in such a round for a miss, and ended its pass on another new voter's word.

**Fix.** The comparison of [FH1](FH1-moved-authority-leaves-its-history.md) replaced that pass, and a page counts whatever the voter keeps of it. The bound is now [by term](FR8-open-slots-crowd-out-others.md).

**Test.** `TestStrandedSlotsHideNoOlderTallyFromNewVoters`. With 70 slots it passed on the old code too, since the third page reached the tally, so it has 110.

**Cost.** Those of [FH1](FH1-moved-authority-leaves-its-history.md).
