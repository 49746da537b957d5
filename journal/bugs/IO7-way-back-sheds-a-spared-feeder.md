# IO7: after a way back, an order shed a feeder that was spared

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** The operator went back to version 6 by the changelog's steps, and the next order tripped a spared feeder. Nothing had warned.
- **Cause.** Version 6 knows no directives.
- **Fix.** The way back that must work leads to version 7, which has them all. `draft` and `publish` refuse a switch to version 6 or older, and name what it would forget. They refuse one from such a release too, since hosts may fall back to it by themselves.
- **Not built.** A list of the directives and proofs that stand. It would be out of date by the time of the switch, and would serve only version 6.
- **Cost.** A fleet of version 6 needs two switches.
- **Tests.** `TestDraftRefusesASwitchToOrFromVersionSixByName`, `TestPublishRefusesASwitchToOrFromVersionSix`.
