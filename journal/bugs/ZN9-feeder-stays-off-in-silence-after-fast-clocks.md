# ZN9: a feeder that a sag had shed stayed off with no page, after all clocks had run ahead

State: fixed

Found by [the drawn nights](../switching-nights.md), in seeds 4401460 and 4403563.

- **Cause.** The clocks' step had ended its permit, and a shed of the fast clocks outranked the restore. The alarm for a restore that never comes asked for a permit.
- **Fix.** It also goes off for a breaker that a sag was seen to open, and that has not moved since. After clocks go back only a person closes, as the manual says.
- **Test.** `TestFeederThatASagLeavesOffPagesThoughFastClocksHaveCostItsPermitAndItsRestore` fails without it.
