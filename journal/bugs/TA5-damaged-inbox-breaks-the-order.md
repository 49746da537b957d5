# TA5: one wrong bit at the receiver delivered "open" after "close"

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** "open" and "close" waited in two sessions, and one bit of `store.keys` was changed. The receiver got "close" and then "open".

**Cause.** That of [TA4](TA4-damaged-inbox-makes-a-gap.md). The inbox kept "close", and put "open" last when it came again.

**Fix and cost.** Those of TA4. On real processes the order now holds.

**Test.** `TestRowThatTheStoreDropsFromTheInboxLosesNothingAndKeepsTheOrder`.
