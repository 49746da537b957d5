# XU4: `check` passed a file whose generator was held back

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** A file of version 4 closed a generator in a sag, and had a row that opened it too. After the upgrade a sag connected none of six.
- **Cause.** `check` asked for `reserve` only of a breaker with no trip.
- **Fix.** It also asks of any breaker that its question proposes to close, before and after `convert`.
- **Cost.** An edit before the upgrade.
- **Tests.** `TestConverterLeavesToTheOperatorWhatCouldCloseABreakerOrDropAShed`.
