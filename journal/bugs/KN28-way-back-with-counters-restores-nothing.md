# KN28: after a way back with counters in the table, nothing was restored

State: fixed

Found by [a model-run test of the upgrade](../upgrade-test.md).

- **How it showed.** Back on version 6, no shed breaker was restored, and orders passed over every feeder.
- **Cause.** Version 6's files cannot name counters, so they differed from the table.
- **Fix.** [That way back is refused](IO7-way-back-sheds-a-spared-feeder.md). Version 7 reads the same files as this release, counters included.
- **Tests.** `TestDraftRefusesASwitchToOrFromVersionSixByName`, `TestPublishRefusesASwitchToOrFromVersionSix`.
