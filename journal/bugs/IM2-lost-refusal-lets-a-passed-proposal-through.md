# IM2: a lost refusal let a passed proposal through

State: fixed

Found by a model-run test of the clients. A passed "restore" lost its connection just as it was refused. The library tried again, and it was saved after the "shed".

**Cause.** The host forgot the place as it refused, so that the caller could propose the id again on purpose. The two tries look the same.

**Fix.** A passed id is refused for good. [The order of proposals](../order-of-proposals.md) has the other options.

**Cost.** A program that gives such an order again must use a new id.

**Test.** `TestRetryNeverFollowsALaterProposalThoughItsRefusalIsLost`.
