# XD12: asking for an approval stopped the rotation

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. The chief has 10 MW rotating. A dispatcher with 10 MW alone asks for 30.
- **How it showed.** Nothing rotates any more.
- **Cause.** The step with the ask made the asker's host the leader, with its lower limit.
- **Fix.** An ask does not change who leads, and a host with wider rights takes over.
- **Tests.** `TestAskOfALesserDispatcherDoesNotHoldUpTheRotation`.
