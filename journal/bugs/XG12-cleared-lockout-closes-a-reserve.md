# XG12: a reserve closed in the same sag after its lockout was cleared

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The sag deepened, and the next order closed it.
- **Cause.** The mark for a barred close was on the permit, and a reserve has none.
- **Fix.** The barred order carries the mark, until the breaker closes or an operator gives a newer order for it.
- **Cost.** Gateways do not close that reserve in later sags either until then. They page.
- **Tests.** `TestReserveThatALockoutHeldBackWaitsForAnOrderByHand`. The case `cleared-lockout-lets-a-reserve-close-in-the-same-sag` passes.
