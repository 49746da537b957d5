# BG7: a stuck contact had a coil pulsed again and again

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** One coil both trips and closes, and the contact stuck at closed. Every second pulse closed the breaker: 7 times in a sag, with the lockout set.
- **Cause.** A trip is repeated while the contact reads closed, and that held for such a coil too.
- **Fix.** After a pulse that may have arrived, none follows until the contact has moved. That outlasts a restart while the gateway keeps the order.
- **Cost.** If that one pulse is lost, the breaker is not shed, and the gateway pages.
- **Tests.** Such a coil now [gets no command at all](../guards.md): `TestCoilThatTripsAndClosesIsLeftAloneAndTheRestIsShed`.
