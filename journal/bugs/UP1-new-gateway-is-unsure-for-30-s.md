# UP1: a gateway that started with its mesh was unsure for 30 s

State: fixed

Found by a model-run test of `qmesh-lab dispatch` on two busy cores.

- **How it showed.** In 6 of 11 runs, gateways could not tell whether they stood down. In the one such run that went to its end, the trip that makes up for the stuck breaker came after 31 s, and not 5.
- **Cause.** A new state asks the voters where their history begins. Voters that have just started give no answer, and the next question came 30 s later. Meanwhile the gateway read back towards slot 1.
- **Fix.** It asks again after 0.5 s, and doubles that pause up to 30 s.
- **Tests.** `TestNoOldOrderPassesForANewOne`, with "a new state file asks again soon where the history begins", which fails without the fix.
