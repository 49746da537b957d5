# KN1: a late tally under a slow clock voided a true shed

State: fixed

Found by a model-run reading of the code, and then shown on real hosts.

- **How it showed.** The machine was 8 s slow, and a slow round of another authority came after the shed. No trip left, and the page ended.
- **Cause.** To a slow clock a true order looks as if it were saved under fast clocks, and a void order did nothing.
- **Fix.** [Rule 4](../five-rules.md#4-a-wrong-clock-stops-closes).
- **Test.** `TestLateTallyUnderASlowClockCostsNoTrip`
