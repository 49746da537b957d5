# CS1: a lost load earned a stuck breaker a permit

State: fixed

Found by a model-run test of gateways and dispatchers, on real hosts.

- **How it showed.** A breaker stuck, its bus went dead, and a crew opened it 8 s after the trip. The order closed it.
- **Cause.** [A fix for slow contacts](../patches/meter-vouches-for-a-contact.patch) took no load for proof that the breaker had opened.
- **Fix.** That fix is undone.
- **Cost.** A contact that is slower than `confirm_within` earns no permit, and its feeder needs a close by hand.
- **Tests.** `TestLoadThatGoesEarnsAStuckBreakerNoPermit`.
