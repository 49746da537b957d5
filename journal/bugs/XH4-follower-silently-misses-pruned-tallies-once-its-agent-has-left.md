# XH4: follower silently misses pruned tallies once its agent has left

State: open

Known issue (Voting): Follower silently misses pruned tallies once its agent has left.

Found by a model-run test of version 5, on real hosts.

- **Steps.** An agent that follows its own authorities is away while five tallies are saved and pruned. A manifest takes it out of that authority. It comes back with its cursor
- **How it shows.** None of the five in 100 s, and no `data_loss`, though its host reads them from the archivers. With nothing pruned it gets all five
- **What is right.** The tallies, or `data_loss`
- **Cause, by reading.** A place that is `left` is owed its terms' outcomes (FH9), but gets only what the host holds. `follow/gap.go`, `gapError`; `recall.go`, `recall`; and `feed.go`, `fetchFor`, all pass over any place that is not `followed`
- **Tests.** None yet.
