# BG1: a close that waited followed a trip by protection

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A close by hand waited for the meter. SCADA closed onto a fault, and protection tripped within 60 ms. When the meter returned, the gateway closed.
- **Cause.** Events and the count of operations only ended permits. A close that needs no permit ignored them.
- **Fix.** Any sign of a move since its order was opened bars such a close for good, unless a permit shows that the move was the gateway's own trip.
- **Cost.** A close that is ordered before the contact or the counter has shown the last opening must be ordered again.
- **Tests.** `TestCloseThatWaitsIsBarredByAnySignThatItsBreakerHasMoved`. The case on real hosts passes.
