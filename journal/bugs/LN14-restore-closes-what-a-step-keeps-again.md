# LN14: a restore closed a feeder that the standing order kept

State: fixed

Found by [the drawn nights](../switching-nights.md), in 2 of 400.

- **How it showed.** A step had released the feeder, and it had not closed. Later steps kept it and counted it. A restore by hand, or that of gateways, then closed it.
- **Cause.** The hold ended with the release, and a step that only keeps a feeder set none.
- **Fix.** A restore leaves a feeder that a step has opened, while the newest step keeps it.
- **Test.** `TestRestoreLeavesAFeederThatAStepKeepsAgainAfterAFailedRelease`
