# XM2: unanswered proposal opens after its last slot

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A proposal over TLS waits in the queue. The line drops packets for 6 s, and `Propose` gives `ErrUncertain`. The agent connects again, and reads `presentSlots`.
- **How it shows.** The motion is opened and SAVED three or four slots after that figure. An agent that follows the manual's three steps has by then concluded that it never will be.
- **What is right.** No round after the second figure.
- **Cause.** The host still has its half of the dead connection, and `proposalQueue.try` (api/propose.go) never checks that the caller is there. `Describe` ends nothing on the agent's older connections. `Agent.attempt` (client/decide.go) assumes that it "ended with its connection".
- **Fix.** A proposal is checked again just before it opens. If it came over a network, and its agent has since called `Describe` on another connection, it is sent back with `unavailable`. It keeps its place for 0.5 s, so a caller that is still there loses nothing by proposing again. See [abandoned-calls](../abandoned-calls.md).
- **Cost.** A remote agent that uses two connections at once can get one more `unavailable`. The Go library repeats the call by itself.
- **Tests.** `TestProposalOpensAfterItsAgentsNextDescribeOnlyIfItsCallerIsStillThere`.
