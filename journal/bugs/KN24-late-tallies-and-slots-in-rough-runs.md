# KN24: tallies, slots and first rounds were late in rough runs

State: open

Known issue (late): Among many faults or after an overload, an agent can get a tally up to 8 s late, and the first round can take 25 s.

Found by a model-run reading of the journal and the code, in [the outside check of version 7](../outside-check-7.md) and [the full-size runs](../full-size-runs.md).

- **How it shows.** Followers got 43 tallies 3 to 7.5 s late. Two rounds failed, an opener waited 3.9 s for a slot, and a first round after an overload took 25 s, where 15 are allowed. `slow-regions` missed 10 rounds in a warm-up. None was traced, and they may have several causes.
- **Where to look.** Run the seeds again on idle cores, since the machine was busy. The late tallies fit [KH10](KH10-slow-refill-and-reads.md), and the slow recovery fits [FR2](FR2-no-recovery-after-a-stall.md).
- **Test.** None, and no play was tried, since it has no known trigger. The expected failures of those two show the causes that we suspect. The outside check's seeds 7112, 7119, 7133 and 7135 showed it on real hosts, and have not been run again.
