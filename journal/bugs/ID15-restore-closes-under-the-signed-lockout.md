# ID15: a restore closed under the lockout that the signed table names

State: fixed

Found by a model-run test of the dispatchers' commands, on real hosts.

- **How it showed.** A new table had corrected the lockout's point, and the gateway had the old file.
- **Cause.** A file that differs barred only trips and directives.
- **Fix.** [Rule 5](../five-rules.md#5-what-differs-is-unknown).
- **Test.** `TestBreakerWhoseRowHasOtherPointsHasNoPositionAndIsOnlyShed`
- **Cost.** Such a feeder is closed by nothing until its file is deployed.
