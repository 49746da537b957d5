# XD26: a feeder that SCADA had opened counted as shed

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** After a lapse, SCADA closes a shed feeder, and later opens it.
- **How it showed.** It reads `off`, counts 6 MW, and is booked to the order.
- **Cause.** Any opening during a turn was taken for the order's.
- **Fix.** Once a feeder has closed, an opening counts only if the gateway says that a step's trip made it.
- **Tests.** `TestFeederThatPeopleOpenAfterALapseIsNotTheOrders`.
