# K37: one host sets off a switch early

State: fixed

Found by reading the journal, which called it a limit.

- **How it shows.** A switch is published for a later hour. One host says that it has switched, and the whole mesh follows at once.
- **Cause.** Any neighbour's word was enough, so that a region with slow clocks would not stay behind.
- **Fix.** Before its own clock has reached the time, a host follows only if it would reach no more than half of the mesh without those neighbours, or if most hosts say, when asked, that they run the new release.
- **Cost.** A slow region with several borders follows some seconds later.
- **Limit.** Hosts that reach most of the mesh only through the liar still follow it. They cannot tell that from having slow clocks themselves. It is listed as [KN18](KN18-hosts-behind-a-liar-switch-early.md).
- **Tests.** `TestLiarSetsOffNoSwitchEarlyButForTheHostsBehindIt`, `TestSlowRegionWithTwoBordersFollowsTheMesh`.
