# WG8: an acknowledgement hid the next close onto a fault

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** A close onto a fault was too brief for a poll, and the dispatcher acknowledged it. After a second such close the screen was calm.
- **Cause.** The fix of [LN16](LN16-acknowledge-leaves-a-close-onto-a-fault.md) let the acknowledgement last until the contact was seen to move.
- **Fix.** It covers only the order that the breaker had then.
- **Test.** `TestCloseOntoAFaultNeedsAttention`.
- **Without the fix,** by a model-run second reading. The test fails with the old comparison.
- **Cost.** One that is given while the gateway is silent must be given again.
