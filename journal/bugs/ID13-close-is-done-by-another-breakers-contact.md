# ID13: `qmesh close` exited with 0 on another breaker's contact

State: fixed

Found by a model-run test of the dispatchers' commands, on real hosts.

- **How it showed.** A new table had moved a tie's points, and its gateway had the old file. Nothing was sent, and the load transfer went on.
- **Cause.** The barred task was seen to be done, by the old point.
- **Fix.** [Rule 5](../five-rules.md#5-what-differs-is-unknown).
- **Test.** `TestBreakerWhoseRowHasOtherPointsHasNoPositionAndIsOnlyShed` and `TestSwitchingByNameSaysWhatItsGatewayCannotVouchFor`
