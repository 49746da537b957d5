# QB14: the example authority failed on an order that was obeyed

State: fixed

- **Found by** a model-run test of the clients, on real hosts.
- **How it showed.** While a handover waited it exited with "cannot judge", and the example agent opened the breaker.
- **Cause.** It did not take the tallies of a waiting term, as the actuator does.
- **Fix.** It takes them. If it still cannot judge, it says that the order may be obeyed.
- **Test.** `TestExampleAuthorityDeniesNoOrderOfAWaitingHandover`.
- **Cost.** None.
