# XU9: host behind a confined one never switches

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** An honest host hangs on a confined cut vertex, which runs the plain program. A switch is published
- **How it shows.** It never switches, though the cut vertex has, and no `status` says so. It takes releases of one protocol
- **What is right.** It switches, or that pages
- **Cause.** A culprit's word is dropped, so `pilot.go` `awaitMoment` is `unheard` for ever. `Trouble` has no case for a host that stays `Due`
- **Fix.** A host that has links and hears no neighbour's word asks the mesh what it runs, and follows the most. One that stays due for 30 s pages.
- **Cost.** It follows within about 10 s, or ten minutes if its clock is behind too.
- **Tests.** `TestHostBehindACulpritFollowsTheMeshOrPages`.
- **The same elsewhere.** A host that became due after its neighbours had gone back stayed due for good. Those now count as clocks that have passed the time: `TestNeighboursThatHaveGoneBackCountAsClocksThatHavePassedTheTime`.
