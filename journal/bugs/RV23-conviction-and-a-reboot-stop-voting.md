# RV23: a conviction and a reboot stopped all rounds while a handover waited

State: fixed

Found by a model-made review, and shown on real hosts. Of four voters one was convicted, and another rebooted.

**Causes.** The rebooted voter awaited the culprit's promise that it had signed no stop. Closers already did without proved liars, and the other callers of `Referees` did not.
Also, until it was released, it refused to let a round fail. Closers took that for a handover, and ceded the slot to the term that was not running. So that round stayed overdue.

**Fix.** The release, and the referees of an id, do without culprits. A voter that awaits its release leaves a closer's call unanswered. Closers cede only once a voter has said that it has stopped, or the next term has begun.

**Wrong guess.** The first fix left closers to cede from the third view on. It passed in the simulator, and failed on real hosts in one run of two.

**Test.** `TestRebootBesideACulpritStopsNoRoundWhileAHandoverWaits`.
