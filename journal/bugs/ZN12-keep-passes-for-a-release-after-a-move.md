# ZN12: a sag's restore closed an order's feeder that had been in another authority

State: fixed

Found by [the drawn nights](../switching-nights.md), in seeds 5500726 and 5501700.

- **Cause.** A gateway noted that a step kept a feeder only while its row was in that authority. When the row came back, such a step passed for its release. That also ended the permit in [ZN5](ZN5-relief-for-a-returning-feeder.md).
- **Fix.** It notes that wherever the row is.
- **Test.** `TestSagsRestoreLeavesAnOrdersFeederThatHasBeenInAnotherAuthority` fails without it.
