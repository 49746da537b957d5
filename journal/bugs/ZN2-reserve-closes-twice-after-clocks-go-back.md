# ZN2: a reserve was closed twice in a sag, after all clocks had gone back

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 3301568.

- **How it showed.** All clocks went back by 20 s, to just before the last sag's restore. A crew opened the tie, and the next order closed it again.
- **Cause.** By its date, that old restore lay between the close and the new order, and so seemed to have ended the sag.
- **Fix.** A restore ends a sag only if it reached the gateway after the reserve's close had left.
- **Test.** `TestReserveIsClosedOnceInASagThoughAllClocksGoBackToTheLastRestore` fails without it.
