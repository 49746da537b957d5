# XG13: a permit outlasted 25 s of silence

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The contact had `max_age = "30s"`. A crew closed and opened the breaker unseen, and the restore closed it.
- **Cause.** At most 2 s of a reading's age counted, for the sake of devices that report only changes.
- **Fix.** All of it counts. Silence and a dead line look the same.
- **Cost.** A breaker whose contact or lockout reports only changes is still tripped, and is not closed.
- **Tests.** `TestSilentContactLosesItsPermitHoweverLongTheFileLetsAReadingCount`, `TestCloseWaitsForAFreshLockoutHoweverLongTheFileLetsOneCount`. The case `permit-outlasts-25-s-of-silence-on-mqtt` passes.
