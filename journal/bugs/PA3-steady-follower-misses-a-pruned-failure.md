# PA3: a follower that never stopped polling missed a pruned failure, with no `data_loss`

State: fixed

Found twice by the outside check, with archivers and an `archive_keep_s` of a few seconds.

By a reading of the code, the cause and the fix are those of [NR2](NR2-follower-misses-an-open-slot.md): no later motion named the rounds. Both seeds held afterwards, but a seed does not fix the timing.

**Test.** `TestFollowerIsToldOfAPrunedRoundThatNoLaterMotionNames`.

**Cost.** That of NR2.
