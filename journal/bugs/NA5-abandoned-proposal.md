# NA5: a proposal opened after its caller had left, during a pause of its host

State: fixed

**Found by** a model-run test of the clients.

**How it showed.** A close opened 2.5 s after `qmesh propose` had exited.

**Cause.** After a pause, the host opened what it had before it read that the caller had left. That held for proposals in its queue, and for those that first reached it during the pause.

**Fix.**
- A proposal in a session says when it was written, on the host's clock, and how long its caller waits. Nothing opens after that. The caller's reading of that clock errs early, so the refusal lets it try again.
- A plain call waits until the server has dealt with all that its connection holds, which includes a cancel or a close.
- For a caller in a session that has no timeout, a proposal or a timer that is over 100 ms late leaves 100 ms for reading its cancel. That alone let 2 of 6 open on an overloaded machine, so give the call a timeout.

**Tests.** `TestProposalThatTimedOutAtAPausedHostNeverOpens` on real processes, `TestProposalThatReachedAPausedHostOpensOnlyIfItsCallerStillWaits`, `TestCallIsNotWantedIfItsCallersLeavingIsStillUnread` and `TestProposalWhoseCallerLeftDuringAPauseNeverOpens`.

**Cost.** Two fields. A plain proposal waits 1 ms. One in a session waits 100 ms after a stall, over a link that slow, or after 8 minutes with no reply.

**Wrong guesses.** We first counted the timeout from when the host read the call, which a pause puts off.
A late proposal then waited outside the queue, and a later one could pass it. The outside check broke `queue-order` once with that build (`TestProposalThatWasSlowToBeReadKeepsItsPlace`).

A proposal can always open just before its caller leaves, with the answer on its way. The caller is then told that the outcome is uncertain.
