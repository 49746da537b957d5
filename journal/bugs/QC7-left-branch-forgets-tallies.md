# QC7: the way back from two branches lost saved tallies

State: partly fixed

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** All of an authority's voters were on a branch that had added an agent. Each had to give up its `data/`, and could not copy from those that had yet to leave. A tally from before the fork read `empty`, and its id was saved again.

**Cause.** The whole store was refused for a difference that changed only the meaning of messages.

**Fix.** A host keeps its rounds unless the left branch has begun a term. It drops only its messages, and the command wants `--drop-messages` for that. It also refuses on a running host, and to bring back an agent that only the left branch had retired.

**Test.** `TestVotersKeepTheirTalliesWhenTheyLeaveABranchThatAddedAnAgent` and `TestNoBranchIsLeftThatAloneHasRetiredAnAgent`.

**Cost.** One more option.

**What is left.** If both branches have changed an electorate or a rule, the left one's hosts must still give up `data/`. Rounds that only they held are then only in the archive, which the steps make first. To keep the rows from before the fork was not tried.
