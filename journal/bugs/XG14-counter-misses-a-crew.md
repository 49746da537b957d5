# XG14: a counter of openings missed a crew just after the trip

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The line died 0.5 s after the shed. The count rose by two, and the restore closed the breaker.
- **Cause.** Until the count had settled, two more were allowed, also across a gap.
- **Fix.** The count may move only while the breaker is watched. Allowing one more would fail with a counter of closings.
- **Cost.** A gap that begins before the counter has shown the trip ends the permit.
- **Tests.** `TestCounterOfOneDirectionShowsACrewInAGapJustAfterTheTrip`. The case `counter-misses-a-crew-just-after-the-trip` passes.
