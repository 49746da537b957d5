# XG27: a level that rests at 22 was never restored

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The restore was held back, and paged.
- **Cause.** No rest was above 0, so the shed earned no permit.
- **Fix.** The row that puts a level back gives its rest, if all stages lie above it.
- **Cost.** None.
- **Tests.** `TestLevelThatRestsAboveZeroIsRestored`. The case `level-that-rests-above-0-is-never-restored` passes.
