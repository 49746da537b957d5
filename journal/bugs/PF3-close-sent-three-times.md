# PF3: a close was sent three times onto a fault

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** Protection tripped the breaker at once, and the close coil got three answered pulses.
- **Cause.** Only a question with `restores` was kept from repeating.
- **Fix.** No command that closes is repeated, unless it had no answer and its own output shows that it was lost.
- **Test.** `TestCloseThatMayHaveArrivedIsNeverRepeated`.
- **Cost.** A close that the device ignores pages, and needs a new order. So does an option that only counts as closing, such as `start` beside `stop`.
