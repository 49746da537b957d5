# EN1: the leaf with the census took all waiting messages with it

State: fixed

Found by a model-run test of [FD5's fix](FD5-bad-sector-bars-the-store.md), on real hosts.

**How it showed.** One leaf of `store.db` was zeroed, which held the census and the first rows of mail. All 40 queued messages were lost with no gap, also those in `store.wal`.

**Cause.** The mailbox must hear which of its tables have holes. Only the census could say, so without it nothing was taken over.

**Fix.** The branch above a lost leaf gives the range of its keys. Without a census, each of the mailbox's tables that touches such a range is reported.

**Cost.** A table at the edge of the range may be reported though it lost nothing, so the mailbox may fetch messages again or mark a loss needlessly.

**Test.** `TestALeafWithTheCensusCostsOnlyItsOwnMessages`.
