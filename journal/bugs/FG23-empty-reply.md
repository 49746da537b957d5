# FG23: one empty reply crashed any follower

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** A nil pointer ended the gateway.
- **Cause.** A reply with no events was taken for a batch.
- **Fix.** The follower attaches again.
- **Test.** `TestReplyThatHoldsNothingOnlyMakesAFollowerAskAgain`.
- **Cost.** None.
