# AC9: a restore was never written if it came before the shed had been reported

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The level stayed at 30, and paged.
- **Cause.** [XG21](XG21-shed-just-after-a-levels-restore.md) the other way round.
- **Fix.** [The rule for readings](../closes.md#when-an-order-is-done).
- **Cost.** None.
- **Tests.** `TestRestoreThatComesBeforeTheContactHasFollowedTheTripStillCloses`. The case `restore-of-a-slow-level-is-never-written` passes.
