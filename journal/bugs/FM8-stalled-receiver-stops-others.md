# FM8: one stalled receiver stopped the messages of the other agents on its host

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** Thirty senders filled the inbox of a `qmesh listen` whose output nobody read. Four bytes to another agent then ended `undeliverable`.

**Cause.** Each sender of an attached agent could take 1 MiB of the reserve, with no bound on the agent, until the sending host's whole share was gone.

**Fix.** An attached agent's share shrinks with the space that is left, and half of the reserve is kept in equal parts for readers that hold little. A blocked pair goes on as soon as its agent holds nothing.

**Test.** `TestStalledReceiversLeaveRoomForTheOtherAgentsOfTheirHost`.

**Cost.** A stalled agent keeps what it was handed until it confirms or hangs up. With several of them, the others' large messages can wait.
