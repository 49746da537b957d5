# CG9: a clean restart stopped a toggling coil's sheds

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The gateway was shut down before a sag, and started in it. It sent no pulse, in later sags either, and paged.
- **Cause.** Since BS4's fix, a shed from before the start counted as pulsed. Only plain coils had the record of a clean stop.
- **Fix.** Toggling coils have it too.
- **Tests.** Such a coil now [gets no command at all](../guards.md): `TestCoilThatTripsAndClosesIsLeftAloneAndTheRestIsShed`.
