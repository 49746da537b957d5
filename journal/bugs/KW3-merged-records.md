# KW3: merged records and a lost host gave wrong marks

State: fixed

- **Found by** the project's own notes on its limits.
- **How it showed.** An interrupted "shed" came back unmarked. A merged order no longer superseded, a range could swallow a true order, and one lie hid a first-release tally for good.
- **Cause.** Waits ended in answers, merging went by the wall clock, and the host's word was stored.
- **Fix.** For the first see [FG5](FG5-overtaken-order-unmarked.md). Nothing is merged within the longest validity, or before its time has run out. An order in force within a range goes to `Missed`. Each start sweeps the old slots again.
- **Test.** `TestMergingLeavesWhatMaySupersedeAndNamesNoOvertakenOrderAsTheLast`, and "one that the host has hidden" in `TestOrdersOfTheFirstReleaseAreFoundLongAfterTheCap`.
- **Cost.** The file holds all orders of the longest validity. In a term of version 1, each start reads up to a year of slots in the background.
