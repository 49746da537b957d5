# ID12: a resume opened a reserve

State: fixed

Found by a model-run test of the dispatchers' commands, on real hosts.

- **How it showed.** A sag closed it, and ended in a stand-down. Seconds after `resume` the gateways opened it, and what was shed stayed off.
- **Cause.** A restore that opens was dated by itself, and one that closes by its shed.
- **Fix.** [Rule 1](../five-rules.md#1-the-mesh-undoes-only-its-own-move). It is dated by the reserve's close.
- **Test.** `TestResumeOpensNoReserve`
