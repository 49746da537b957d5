# LT4: a delay under "one way = RTT/2" was halved

State: fixed

Found by a model-run test of the fixes, on real hosts. No release had it.

- **How it showed.** 200 ms were declared as 100.
- **Cause.** The fix of [IF11](IF11-round-trip-is-read-as-one-way.md) halved at any mention of a round trip.
- **Fix.** A heading that also speaks of one way or a half is refused.
- **Test.** `TestBadFilesAreRefusedByCauseAndPlace`
