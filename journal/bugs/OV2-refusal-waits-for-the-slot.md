# OV2: a proposer that named a slot was refused only when that slot ended

State: fixed

Found in runs of `overload-sweep`, where proposers timed out without a reason.

**Cause.** The queue read the clock before the round did, so the time left seemed to end just inside the slot, and it waited for that. A simulated clock does not move within an event.

**Fix.** It reads the clock afterwards. **Test.** `TestProposerIsToldAtOnceThatItCannotHaveTheSlotThatItNamed`.
