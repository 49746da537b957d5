# XU5: a converted set point ran the wrong way

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** A load limit was 100 at rest and 70 in a sag. A site that only obeyed got `sheds = "up"`, and no longer shed.
- **Cause.** With no `propose` table, every amount was taken to shed upwards.
- **Fix.** An amount sheds away from `otherwise`. If that lies between the ends, `check` asks.
- **Cost.** An edit before the upgrade, in that last case.
- **Tests.** `TestConverterLeavesToTheOperatorWhatCouldCloseABreakerOrDropAShed`.
