# XH3: voters drop a locked id at a mark and save it again

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Five voters, `--archive-keep` under a day. Three lose power within 2 s of a tally, whose record they have not synced, and stay off for longer than the time to keep. They return while one voter, an archiver, is down. When no status speaks of copying, the fifth gets a new disk. The id is proposed again
- **How it shows.** A second tally of the dated id, half a minute after the first, which still reads `saved`
- **What is right.** The first round, or a refusal
- **Cause.** Two voters make a Claimed mark with no quorum. On that the three drop their lock and their note of the id (`history/mark.go`, `keepMark`; `exceptions.go`, `forgetArchived`), and no longer want the record. Their own endorsement does not count in `prunedids.go`, `vouched`. They still cast ballots, as each other's referees. `recall.go`, `Recall`, also ignores a `copyIDs` that is under way. The tally must be the last before a step of the marks, a quarter of the time to keep, so this is rarer with a long one
- **Fix.** A voter whose locked slot a mark takes away keeps the id as that of a pruned tally, and lists it for others (`history/ids.go`, `keepLockedID`). While it copies the ids of pruned rounds, it doubts any id that could be among them.
- **Cost.** If that round had failed after all, this voter gives the id no vote for a day. It raises no alarm when the others save it.
- **Tests.** `TestIDOfALockedTallyStaysTakenOnceAMarkCoversItsSlot`.
