# RG1: with 3,000 slow hosts, one region's floods set off the next one's

State: open

Known issue (Voting): On thousands of slow hosts whose regions share hubs, an attack in some regions can make rounds late in all. Fit faster hubs.

Found by plays of `large-utility`. [The journal](../storms.md) has the cause and the figures.
Relays that refuse floods by their lag contain it, but then an honest path may not deliver. We kept the promise, and that rule [as a patch](../patches/busy-relays-refuse-floods.patch).
[Without it](../regions-played-again.md), 30 droppers cost 3,000 hosts few rounds, but 20 `exhaust` hosts fill their hubs.

**Test.** `TestDroppersBesideBusyHubsCostNoRoundInOtherRegions` has 300 hosts, so slow that the busiest uses 0.84 of its core when calm, and 20 droppers in a clump.
The four authorities with no dropper in their regions miss 15 of 28 rounds, and none if nothing is dropped. Five other seeds missed 7 to 20.
