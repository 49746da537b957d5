# XS3: hung disk fills the memory

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A voter's disk hangs in a write while rounds go on
- **How it shows.** **Its memory grows without bound,** by about 80 kB for each round of 8 kB: to 489 MiB in 130 s, beside 30 on its peers. Its log has no line about the disk
- **What is right.** It stays within 256 MiB, as with a full disk (56)
- **Cause.** `store/store.go` checks `maxUnwritten` only in `finish`, which a hung job never reaches. `put` and `Sync` go on adding to `recent`, `unlogged` and `waiters`
- **Fix.** Once a write has hung for 10 s, the store says so in the log, and checks its bound after each batch of events. Syncs that wait count too. Past the bound the host begins a new incarnation, and relays with no store.
- **Cost.** The host's links and agents connect again, once. In the case above its memory reached 177 MiB.
- **Tests.** `TestWhatWaitsForAHungWriteIsBounded`. It fails without the fix.
