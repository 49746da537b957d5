# GW3: a crew's opening earned a permit, if the gateway had been blind since its trip

State: fixed

Found by a model-run test from outside, with a paused gateway and with an RTU that went deaf.

**How it showed.** A breaker stuck, a crew opened it 5 s after the trip, and the restore closed it.

**Cause.** A trip's claim ended with a later reading of "closed", or after 10 s. With no reading at all, any opening in those 10 s counted. The seeded test had an excuse for just that, which the manual did not admit.
A permit's own 10 s also counted from when its last reading grew stale.

**Fix.** The breaker must be seen open within `confirm_within` and 0.25 s of when the trip left, by the boot clock. The excuse is gone. A permit counts from when its last reading was taken, and ends if the count of operations has moved by three since before the trip.

**Cost.** On a line that is too slow to show a breaker in that time, restores fall to an operator until `confirm_within` is raised.
Frozen at random, the grid demo lost permits in one run of 15, and the dispatcher's demo passed five of five. The grid demo now ends at once with that cause, and its test plays again only after a measured stall.
An aimed freeze showed one more hang: a stall in the milliseconds between two gateways' trips lets the third's order of 1 s expire. The sag then ends with 20 MW off, and the demo waited five minutes for 30. It now goes on after 20 s, and says what is off: `TestDemonstrationDoesNotWaitForAShedThatHasEndedShort`.

**Tests.** `TestOpeningThatIsFirstSeenLongAfterTheTripEarnsNoPermit`, `TestPermitEndsTenSecondsAfterTheLastReadingAndNotAfterThatGrewStale`.
