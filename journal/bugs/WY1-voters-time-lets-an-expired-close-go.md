# WY1: the voters' time let an expired close go

State: fixed

Found by a model-run test of the fix of [IG5](IG5-fast-gateway-misses-a-shed-in-silence.md), on real hosts. No release had it.

- **How it showed.** The hosts were 90 s slow, so a gateway with a right clock went by their time. Its host stalled, and the clocks were put right. A close by name expired, and 90 s later the breaker closed. To set the hosts' clocks back by 33 s did the same.
- **Cause.** The voters' time stood for both other clocks, for closes too, and for as long as nobody answered again.
- **Fix.** A close must also be in force by the gateway's own clock and its host's, as before. The voters' time ends when the host's clock is set, and is asked for again.
- **Tests.** `TestVotersTimeAloneClosesNothing` and `TestVotersTimeEndsOnceTheHostsClockIsSet`.
- **Cost.** A gateway whose clock is out by more than an order's validity trips, and does not close. Any gateway that goes by the voters' time tells the desk that it cannot close, or a rotation might open one relief after another for it. So a clock that is just over 5 s out stops the rotation of its feeders.
