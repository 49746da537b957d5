# GA17: `close` exited with 0 while a slow device still queued a repeated trip

State: fixed

Found by a model-run soak on real hosts, once, with a breaker that took 8 s.

- **How it showed.** The first trip showed, and a crew closed the breaker at once. `qmesh close` exited with 0, and then the repeat opened the breaker. A load transfer would have dropped the load.
- **Cause.** A gateway took the first trip's showing for that of all.
- **Fix.** If two commands the same way have left within 10 s, an opposite switching by name is done only 10 s after the last. A standby, or a gateway that has just started, [waits](GA10-standby-says-that-a-transfer-may-go-on.md) for each trip that it has not seen take before a repeat was due. No command is delayed.
- **Left.** A breaker that takes over 10 s. A standby does not wait for a second order's trip if the first showed before any repeat was due. [KN4](KN4-close-is-done-before-a-slow-trip-shows.md) has since mended both.
- **Tests.** `TestCloseByNameIsNotDoneWhileASecondTripMayYetShowThoughACrewHasClosed`, and for the usual case `TestCloseByNameAfterOneTripThatHasShownIsDoneAtOnce`.
