# NA5: a proposal opened after its caller had left, during a pause of its host

State: partly fixed

- **Found by** a model-run test of the clients.
- **How it showed.** A close opened 2.5 s after `qmesh propose` had exited.
- **Cause.** The queue's overdue timer ran before the closed connection was read.
- **Fix.** A call carries its caller's timeout, and nothing opens after it. For callers without one, a timer that is over 100 ms late leaves 100 ms for reading. That alone still let 2 of 6 open on an overloaded machine.
- **Test.** `TestProposalWhoseCallerLeftDuringAPauseNeverOpens`.
- **Cost.** 100 ms after a stall.
- **What is left.** A proposal that first reaches the host during the pause can still open, since its timeout counts from when it is read. Its caller is told that the outcome is uncertain.
