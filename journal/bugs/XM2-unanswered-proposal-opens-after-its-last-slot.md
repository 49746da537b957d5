# XM2: unanswered proposal opens after its last slot

State: open

Known issue (Sending messages): Unanswered proposal opens after its last slot.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A proposal over TLS waits in the queue. The line drops packets for 6 s, and `Propose` gives `ErrUncertain`. The agent connects again, and reads `presentSlots`.
- **How it shows.** The motion is opened and SAVED three or four slots after that figure. An agent that follows the manual's three steps has by then concluded that it never will be.
- **What is right.** No round after the second figure.
- **Cause, by reading.** The host still has its half of the dead connection, and `proposalQueue.try` (api/propose.go) never checks that the caller is there. `Describe` ends nothing on the agent's older connections. `Agent.attempt` (client/decide.go) assumes that it "ended with its connection".
- **Tests.** None yet.
