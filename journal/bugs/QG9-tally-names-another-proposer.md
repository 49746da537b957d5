# QG9: after a branch was left, a saved tally named another proposer

State: fixed

- **Found by** a model-run test of the operator's tools, on real hosts. Version 3 did not have it.
- **How it showed.** Each branch had added a proposer, under one id. A tally of the left branch then verified with the other's name.
- **Cause.** The fix of [NA10](NA10-any-proposer-is-an-operator.md) signed the agent's id into the motion, and `verify` looked it up in the newest manifest.
- **Fix.** The motion has the name itself.
- **Test.** `TestMotionKeepsItsProposerWhenItIsSentAndStored`, whose agent is in no manifest.
- **Cost.** A motion has the name's length and one more byte.
