# ER1: a refill left out the one voter that still had the tallies

State: fixed

Found by a model-run test of [shares](../shares.md), on real hosts, before their release.

- **How it showed.** Both archivers and one of two keepers got new disks. The archivers said that they were whole with about 20 of 101 tallies, and the last copies of 47 were then retired.
- **Cause.** A refill ended once fewer voters were unfinished than keep each tally, and cancelled those. The voter with most to give is always the last.
- **Fix.** A voter is silent only after 15 s in which it brought nothing, and is still asked afterwards. One that may lack its share says so, and counts with the silent.
  Two new disks also wait for the voters' marks, where each had ended its refill on the other's empty page.
- **Cost.** With no whole archiver, a dead voter holds a refill up for 15 s. If others lack their shares too, that lasts until it returns or is revoked.
- **Tests.** `TestArchiversAreWholeOnlyWithAllThatTheLastKeeperHolds`, `TestRefillEndsBesideOneSilentVoterAndStillTakesItsShareLater`.
