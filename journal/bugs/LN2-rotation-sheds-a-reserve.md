# LN2: a rotation tripped a reserve that a sag had just closed

State: fixed

Found by the drawn nights, which join real desks and gateways.

- **How it showed.** The tie then counted as off for good, and later orders shed too little.
- **Cause.** It read closed, and had been off least.
- **Fix.** Orders pass over a breaker that a shed has closed.
- **Test.** `TestOrderPassesOverAReserveThatASagHasClosed`.
