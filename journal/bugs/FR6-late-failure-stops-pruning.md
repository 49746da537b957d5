# FR6: a slot that was archived as empty failed later, and pruning stopped there for good

State: fixed

Found by a model-run test of the operator's tools. An opener was cut off and proposed, `archive` passed the slot as empty, and the slot was closed as failed when the link came back.

**Cause.** `archive` went back only to stranded slots.

**Fix.** Each run compares its last two files with what its host holds, and the first 256 outcomes above the mark too, since pruning would stop there. It fetches any slot that their motions name.
A late outcome gets a file of its own, whose range is empty. A named slot that a quorum calls empty is listed as `unused`, and one that cannot be had as `missing`, which each run tries again.

**Test.** `TestArchiveTakesAnOutcomeThatComesAfterItsSlotWasArchived`.

**Cost.** A run reads up to three older files of each authority. Earlier releases cannot verify a folder that has the new files or fields.
Letting `prune` pass the slot was rejected: the archive would have lacked an outcome that a later motion names.
