# XH6: disks that come back one by one pass for lost history

State: open

Known issue (Voting): Disks that come back one by one pass for lost history.

Found by a model-run test of version 5, on real hosts.

- **Steps.** After a blackout four of five voters start with read-only data volumes, which are made writable one by one
- **How it shows.** All five hold all tallies, and refuse ids with no date as "history is lost", which lasts 24 h. If those hosts are simply off meanwhile, all is well
- **What is right.** Such ids are saved
- **Cause, by reading.** A host with no store answers as a lost disk does. The sound voter makes do with all who have answered (`history/enough.go`, `accountFor`), and stores `keptFrom` (`conclude.go`, `concludeIDs`). Its word then no longer counts for the next that returns, and so on. `keptFrom` never goes down
- **Tests.** None yet.
