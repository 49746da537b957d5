# NA5: a proposal opened after its caller had left, during a pause of its host

State: partly fixed

- **Found by** a model-run test of the clients.
- **How it showed.** A close opened 2.5 s after `qmesh propose` had exited.
- **Cause.** The queue's overdue timer ran before the closed connection was read.
- **Fix.** A timer that is over 100 ms late leaves 100 ms for reading.
- **Test.** `TestProposalWhoseCallerLeftDuringAPauseNeverOpens`.
- **Cost.** 100 ms after a stall.
- **What is left.** A proposal that first reaches the host in the pause, with the close behind it, or one whose slot comes just as the pause ends, can still open. A deadline in the call would end that, and was not tried.
