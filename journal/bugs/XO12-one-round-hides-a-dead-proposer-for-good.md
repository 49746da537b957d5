# XO12: two rounds hid a dead proposer

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** `status` exited with 0.
- **Cause.** A habit was measured back from the last round only.
- **Fix.** It is also measured from the end of the even run.
- **Cost.** None that is known.
- **Tests.** `TestProposerThatDiesAgainAfterTwoRoundsIsQuiet`. The case `one-round-hides-a-dead-proposer-for-good` passes.
