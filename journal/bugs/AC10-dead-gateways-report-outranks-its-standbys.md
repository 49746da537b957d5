# AC10: a dead gateway's report outranked its standby's

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A shed feeder's first gateway dies, and somebody closes it. Its second gateway runs.
- **How it showed.** `feeders` says off, exit 0. It is replaced after 27 to 30 s.
- **Cause.** The desk went by a feeder's first gateway until that counted as silent.
- **Fix.** A second gateway is believed if it has seen the breaker move since the first spoke.
- **Tests.** `TestSecondGatewayThatHasSeenAFeederMoveOutranksAnOlderReport`. The case was not run again on real hosts.
