# CH1: an archiver with an old disk ended its refill without a tally

State: fixed

Suspected by a model that read version 5, and shown in the simulator with a disk that the test prepares. It was not run on real hosts.

- **How it showed.** An archiver is put back to a time when it had gone past an overdue slot. That slot has been saved and pruned since. The archiver says that it has refilled, and lacks the tally.
- **Cause.** A refill began where the archiver had got to, and a mark then struck the slot off its list.
- **Fix.** It begins at the oldest slot on that list.
- **Cost.** Such a refill compares more.
- **Test.** `TestArchiverWithAnOldDiskRefillsTheSlotsThatItHadGonePast`.
