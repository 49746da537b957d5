# XD9: an order closed what its plan kept off

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Three feeders miss their close under lockouts. Clear those, and order 32 MW off.
- **How it showed.** The plan says `keep off` for all three. The order closes them, 24 MW at once.
- **Cause.** The plan counted failed closes as kept, the step left them out, and a gateway closed whatever a new order left out.
- **Fix.** The step names all that the plan keeps. Only the step right after one that names a feeder releases it.
- **Cost.** To try a close again takes two steps.
- **Tests.** `TestOrderKeepsOffTheFailedClosesThatItsPlanKeeps`.
