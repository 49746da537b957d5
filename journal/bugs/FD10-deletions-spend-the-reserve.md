# FD10: ordinary deletions spent the reserve that pruning needs

State: fixed

Found by a model-run test of the store, on real hosts. Ten consumed messages and a full disk cut the reserve to nothing. `prune` then freed no space.

**Cause.** Any eight deleted rows passed for pruning, and the reserve was given up for good, to whoever wrote next.

**Fix.** A checkpoint gets the last of the reserve only if it frees 256 KiB more than it writes. It is tried again in the same job, and the reserve is taken back at once.

**Test.** `TestOnlyACheckpointThatFreesSpaceGetsTheLastOfTheReserve`.

**Cost.** None that is known.
