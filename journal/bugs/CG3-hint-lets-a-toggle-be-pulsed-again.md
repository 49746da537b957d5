# CG3: a hint let a toggling coil be pulsed again

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** With the contact stuck, an RTU's restart or a flag on the point brought a second pulse, which closed the breaker in the sag.
- **Cause.** Whatever hinted at a move ended the doubt about the first pulse. A hint may only forbid, and here it allowed.
- **Fix.** Only another value of the contact does.
- **Tests.** Such a coil now [gets no command at all](../guards.md): `TestCoilThatTripsAndClosesIsLeftAloneAndTheRestIsShed`.
