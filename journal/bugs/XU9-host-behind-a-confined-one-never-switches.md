# XU9: host behind a confined one never switches

State: open

Known issue (Recovering and upgrading): Host behind a confined one never switches.

Found by a model-run test of version 5, on real hosts.

- **Steps.** An honest host hangs on a confined cut vertex, which runs the plain program. A switch is published
- **How it shows.** It never switches, though the cut vertex has, and no `status` says so. It takes releases of one protocol
- **What is right.** It switches, or that pages
- **Cause, by reading.** A culprit's word is dropped, so `pilot.go` `awaitMoment` is `unheard` for ever. `Trouble` has no case for a host that stays `Due`
- **Tests.** None yet.
