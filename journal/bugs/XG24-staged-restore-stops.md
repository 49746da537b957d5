# XG24: a staged restore stopped after a dip

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The second stage was never proposed.
- **Cause.** The proposer noted that a question had restored, and not how far.
- **Fix.** It notes the stage.
- **Cost.** None.
- **Tests.** `TestStagedRestoreGoesOnAfterADip`. The case `staged-restore-stops-after-a-dip` passes.
