# ZN6: an order shed a reserve that a sag had closed, once its gateway had lost its state

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 3300928.

- **How it showed.** The tie then counted as off for good, and later orders shed too little.
- **Cause.** The fix of LN2 went by who had closed it, which that gateway no longer knew.
- **Fix.** Reports mark a reserve's order. An order passes over a breaker whose newest is such a close, unless it is known that somebody else has closed it.
- **Test.** `TestOrderPassesOverAReserveThatASagMayHaveClosed` fails without it.
