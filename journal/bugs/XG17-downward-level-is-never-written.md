# XG17: a level that sheds downwards was never written

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Its only row was 95, from 100. The log said that the output was confirmed.
- **Cause.** The lowest row was taken for the level's rest, so the shed passed for a restore.
- **Fix.** A row is the rest only if it puts the level back. A stage of a shed is known by its amount, its thresholds or the proposal's id.
- **Cost.** None.
- **Tests.** `TestMildestStageOfALevelThatNoRowPutsBackIsWritten`, `TestNoSagHasLoadPutBackOrAReserveClosedTwice`. The case `level-that-sheds-down-is-never-written` passes.
