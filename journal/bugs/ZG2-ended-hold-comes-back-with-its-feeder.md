# ZG2: a hold that has ended in another authority comes back with its feeder

State: open

Known issue (wrong): A breaker that was opened by name, closed in another authority and moved back while open reads `opened` again. As a reserve it then misses a sag. Close it by name.

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **Cause.** The closer's word ends the mark only in the authority that has the row then. The first one's mark stands for good.
- **Not chosen.** To end it if the other authority's end is dated later. Slots do not compare across authorities, and after clocks have gone back the dates would end a new hold, under which a crew may be working. The bug errs the other way, and the screen names the hold.
- **Expected failure.** `TestHoldThatHasEndedInAnotherAuthorityDoesNotComeBackWithItsFeeder`.
