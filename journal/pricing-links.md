# What each link carries

**The problem.** `plan` had every reply cross the whole mesh, and every junction check it. With [dockets](dockets.md) and regions that is no longer so. At 3,000 hosts it asked for 39.8 Mbit/s of the median link,
and refused every authority's deadline. It also gave one figure for a link, the least rate under attack. Whoever pays for a cellular line needs the calm load, and the bytes of a month.

## The model

For each authority, `sizing` lays out the tree that its first host will choose, and its leanest ring. Calls go down the tree, replies up it, and the outcome through the ring.
Under attack each call also crosses the ring, and each reply every link of it that leads away from its voter, but for dead ends. Bundles, dockets and blocks are batched over the part of the period in which some round is under way.

About twenty constants were fitted by least squares to played runs of 30 to 800 hosts, link by link and host by host. [The patch](patches/fit-the-plan.patch) has the cases: `TestDump` plays those named in `CASES`, such as `six30.flood`, and `TestFit` prints the constants.
For floods, openers ignore routed replies, so the mesh carries both trees and floods in every round. The constants make up for each other, so do not read one as a size.

The plan over the play, for the mean link and the mean host. In brackets is the share of links that are within a quarter. All these cases were fitted to.

| Case | Links, calm | Links, flooded | Cores, calm | Cores, flooded |
| --- | --- | --- | --: | --: |
| 30 hosts, 6 spread authorities | 0.98 (100%) | 1.02 (87%) | 1.03 | 1.02 |
| 118 hosts, 10 spread authorities of 60 | 0.95 (95%) | 0.94 (95%) | 1.06 | 0.99 |
| the same, unaligned | 0.99 (96%) | 0.97 (96%) | 0.97 | 0.97 |
| 118 hosts, 6 regional of 26 | 0.97 (96%) | 0.99 (90%) | 1.01 | 1.08 |
| `rings`, 4 regional of 40 | 1.01 (93%) | 0.95 (93%) | 0.97 | 0.86 |
| `mixed118`, 6 regional of 60 | 0.97 (95%) | 0.93 (82%) | 1.02 | 0.91 |
| `mixed800`, 40 regional of 60 | 0.87 (73%) | 0.91 (**50%**) | 0.92 | 1.09 |

CI's three cases were not fitted to. Their sums are within 16%, their largest within 24%, and 70 to 100% of their links and hosts within a quarter.

**On `mixed800` the plan had 0.66 of the flooded links.** Most of that was [a leak of floods](declared-lines.md#what-a-second-test-found), and no fault of the plan.
Half of its links are still out by more than a quarter, as often above as below. By reading, a bundle goes wherever any of its replies is wanted, and the plan counts each authority by itself. Backups carry four times what it says.

The plan also lacked the hosts' logs: a root for each block, spot checks and checkpoints. The fit gave a root 33 to 36 bytes, where it has 32.
A free fit made a call 9 bytes for each voter, which would be absurd at 300. So the sizes of calls, the busy share and the idle bounds are held fixed, by `FIXED`. `mixed800` is played after 28 s without rounds, or its bulletins would count.

Real runs of 30 hosts and six authorities used 0.017 core a host when calm, where the plan has 0.019. With three droppers they used 0.019, where the play has about 0.020. The machine was busy.
No real mesh with lasting floods was compared, and nothing above 60 voters. The figures for electorates of 300 are an extrapolation, which this fit raised by a sixth.

## What each part gained

| Change | Effect |
| --- | --- |
| The part of the period that is busy, from the authorities' offsets | Unaligned floods went from 0.71 to 1.00 of the play in that fit, and their cores from 0.59 to 0.94 |
| The trees that hosts balance, in place of the cheapest | Calm links within a quarter went from 60% to 92%, with spread electorates |
| Three constants fewer | Rejected. Unaligned floods fell to 0.70 of the cores, and three of CI's six comparisons failed |
| Two thirds of a flood's longest wait, since a quorum is not the last voter | **Wrong.** The least hardware that was then accepted missed an ambushed close vote by 37 ms |

## What is refused

The old rule held every link to the floods, and every deadline to the farthest voter. One cellular spur then refused an authority of 150.
Now a deadline must fit five sixths of the voters: a quorum, and half of what it can spare. A link under 2 Mbit/s may be too slow for floods if that many are in reach without such links. Both get a warning, and every link must still carry a calm mesh.
A backup is told what it would need to take over.

No deadline of `large-utility` or `slow-regions` is refused now. Their slow hosts still are, 710 of 3,000 and 278 of 1,951, since the plan has all regions attacked at once. So are 174 links of the first.
