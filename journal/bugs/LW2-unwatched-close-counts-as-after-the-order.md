# LW2: a close that nobody saw was said to have come after the order

State: fixed

Found by a model-run test of the fixes, on real hosts. No release had it.

- **How it showed.** A crew closed a feeder while its RTU's line was dead, and an order began 10 s later. It passed over that feeder, fell 6 MW short, and said that a person had closed it since the order began.
- **Cause.** A move is dated by when it is first seen.
- **Fix.** Only of the words: the screen says that the time may not be known, and that a new order takes the feeder. To the gateway, a close just before the order and one just after look the same, and the second must stand.
- **Test.** `TestOrderTripsNoBreakerThatAPersonHasClosedSinceItBegan` has the close that must stand.
