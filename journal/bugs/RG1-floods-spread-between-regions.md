# RG1: with 3,000 slow hosts, one region's floods set off the next one's

State: open

Known issue (Voting): On thousands of slow hosts whose regions share hubs, an attack in some regions can make rounds late in all. Fit faster hubs.

Found by plays of `large-utility`. [The journal](../storms.md) has the cause and the figures.
Relays that refuse floods by their lag contain it, but then an honest path may not deliver. We kept the promise, and that rule [as a patch](../patches/busy-relays-refuse-floods.patch).
The build without it has not been played at that size, and no test is that large.
