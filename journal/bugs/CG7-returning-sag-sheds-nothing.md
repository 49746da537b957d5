# CG7: a sag that returned after a close by name shed nothing

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The control room closed a feeder in a lull of 7 s. For 84 s at 48.8 Hz nothing was proposed or paged.
- **Cause.** The old event still lasted, and its shed passed for whole.
- **Fix.** A shed from before any close by name is proposed again, in the same event.
- **Cost.** One more round.
- **Tests.** `TestSagThatReturnsAfterACloseByNameIsProposedAgain`.
