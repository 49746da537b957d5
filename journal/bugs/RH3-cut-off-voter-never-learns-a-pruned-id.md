# RH3: a voter that was cut off through a round and its pruning never learned its id

State: fixed

Found by a model's reading, and shown in the simulator. It takes hosts that keep rounds for less than the day for which ids are remembered.
The other voters still refused the id. But this one answered new disks as if it had lost nothing, so the id could fade as disks were replaced.

**Cause.** A host copied the ids of pruned rounds only at a start, or if it knew of an open round there.

**Fix.** A mark lies just after a round. A voter that takes a mark and lacks that round copies the ids below it.

**Test.** `TestVoterThatWasCutOffThroughARoundAndItsPruningLearnsItsID`.

**Cost.** Such a voter asks each of the others once.
