# ZN10: a feeder that was opened by name just before a step counted as the order's

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 4403305.

- **Cause.** The desk knew every other hand that earns a permit, but not that one.
- **Fix.** It does now, and makes up for that feeder.
- **Test.** `TestFeederThatIsOpenedByNameJustBeforeAStepIsNoPartOfTheOrder` fails without it.
