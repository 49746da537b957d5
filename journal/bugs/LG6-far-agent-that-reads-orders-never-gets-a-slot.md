# LG6: a far agent that read orders never got a slot

State: fixed

Found by a model-run test with TLS and a round trip of 600 ms. Six of six proposals ran out of time, while two other openers were busy.

**Cause.** A `Describe` sends back the agent's proposals on other connections, in case their caller has gone unseen. The actuator made one each second. A place was then kept for 500 ms, which is less than the way there and back.

**Fix.** The actuator and a gateway's health check set `passive`, which leaves the present slots out and sends nothing back. A place is kept longer by the time that its connection's first call took to come.

**Cost.** A far caller that has really gone holds up the queue for that much longer, and 3 s at most.

**Tests.** `TestRoutineCheckOnAnotherConnectionSendsNoProposalBack` and `TestFarCallerKeepsItsPlaceWhileItProposesAgain`.
