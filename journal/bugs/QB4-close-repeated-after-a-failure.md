# QB4: a close that was answered with "device failure" was repeated until it expired

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The RTU pulsed, the breaker tripped at once, and the answer was exception 4. It got 8 pulses.
- **Cause.** That answer was left to the read-back, and no read shows a pulse.
- **Fix.** A close with that answer counts as carried out.
- **Test.** `TestCloseThatMayHaveArrivedIsNeverRepeated`.
- **Cost.** If it did fail, it pages and needs a new order.
