# ZS11: one unknown object blinded the gateway

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, one unknown object blinded the gateway.
- **Cause.** Its fragment was neither used nor confirmed.
- **Fix.** What precedes it is used, it is confirmed, and hidden points are read without the events.
- **Cost.** One more request.
- **Tests.** `TestAnUnknownObjectBlindsNoPoint`. It fails without the fix.
