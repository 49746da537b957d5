# CR4: pruning a stranded slot freed its id

State: fixed

Found by a model-run test of handovers, on real hosts.

- **How it showed.** The old voters saved a round while cut off, and the new ones had only its motion. One old voter was revoked, and the operator pruned with `--keep 10s`. The id was then saved again, with another winner.
- **Cause.** A mark may cover a stranded slot, and a host kept that slot's id only if it held a lock.
- **Fix.** It keeps the id of any stranded slot. A pruned slot has room for one id, so no mark covers a slot with rival motions until their ids may be forgotten.
- **Cost.** Such an id is refused for a day, even if it was never saved.
- **Test.** `TestPruningAStrandedSlotFreesNoID`. No test has rival motions there.
