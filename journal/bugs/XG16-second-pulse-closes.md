# XG16: a second shed's pulse closed a breaker in the sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** One coil both trips and closes. A shed by hand came before the contact had followed the first pulse.
- **Cause.** An order by hand skipped the pause between trips.
- **Fix.** Each such pulse needs a fresh reading from after the order, after the last pulse has had its time, and `confirm_within` after the start. A standby sends none, since it cannot see the closer's.
- **Cost.** A poll's delay for such a trip. If only a standby on another machine is left, it pages and does not shed that breaker.
- **Tests.** Such a coil now [gets no command at all](../guards.md): `TestCoilThatTripsAndClosesIsLeftAloneAndTheRestIsShed`.
