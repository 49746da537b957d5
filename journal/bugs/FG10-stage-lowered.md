# FG10: a proposal lowered a stage

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** Rows with `when` went from 2 to 1, also at a gateway that only obeys, and a condition with both ends turned the stages round.
- **Cause.** Only rows that write the amount itself were guarded. The order of stages came from `propose` alone, and any `below` meant that lower is worse.
- **Fix.** Any row is guarded. A proposal's id lists its stages in order. With both ends, the rows of `vote` give the direction.
- **Test.** `TestProposalLowersNoStage`, `TestConditionWithBothEndsKeepsItsStagesInOrder`.
- **Cost.** A proposal reads such an output before it writes, and is held back if that fails and more was written last.
