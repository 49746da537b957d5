# FH10: one id was saved in two slots

State: fixed

Found by model-run tests of rounds and of pruning. Two honest hosts opened one id in adjacent slots, and both rounds were saved, with opposite winners.
The same happened when two voters lost power after they had endorsed, and the proposer tried the id on a standby.

**Cause.** A voter looked for an earlier round of the id only when it first followed a motion, and the other round had no tally yet. And an endorsement
under a lease was not synced, so a restart forgot it.

**Fix.** A voter endorses a tally only if every other tally of that id which it has endorsed has failed. It syncs a note of that before the endorsement
leaves (`round/ids.go`). Two quorums share an honest voter, so one of the rounds gets no lock. If the voters split evenly both fail, and the id is free again.

Leases now keep a restarted host only from a second ballot. They have a new row, and no longer stand in the way of a stop or of a pledge. Those that an
earlier release wrote keep their old meaning.

**Tests.** `round/ids_test.go`.

**Cost.** One more sync in each round, on each voter. With a deadline of 4 s and silent agents, syncs of 600 ms save a round at 3.83 s where it was 3.25 s, and syncs of 1.2 s fail it where it was saved late.

**On the way.** `TestDeadVoterDelaysEachLaterCopyByOneWait` failed once the extra sync had moved the simulator's draws. It had passed only because an
earlier copy happened to meet the dead voter. The copier and its test have since been replaced.
