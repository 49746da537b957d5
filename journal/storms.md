# Keeping one region's floods from setting off the next one's

**The problem.** [Played](three-thousand-played.md), `large-utility` fell into a storm with no attack, and again 2 s after its droppers began.
All figures are single plays without messages, with a warm-up of 4 s but for the three seeds at the end. Bytes are a host's, sent and received. [The reference](../spec/scopes.md#busy-hubs) has the rules.

**Only the openers' rule is in the product.** The relays' two rules, by lag and for other regions, weaken the promise that any honest path delivers. They are kept as [a patch](patches/busy-relays-refuse-floods.patch).
By itself the openers' rule ended the storm at 800 hosts (41 missed rounds fell to 1), but **at 3,000 it only delayed it**: the second row below. [A later play](regions-played-again.md) has the later savings, without the relays' rules.
The last three rows of that table, the last two under "Exhausters", and the three seeds of `slow-regions` were all played with the relays' rules.

## The calm storm had four small causes

We had blamed lists that go wide. But hubs were only 0.8 busy until these had filled them:

| Cause | What it cost | Now |
| --- | --- | --- |
| Announcements filled 256 kbit/s spurs, ahead of votes | They were still arriving after 26 s | They share packets, and get a quarter of such a link |
| A late ballot sent its round's outcome through the mesh | Calls and outcomes rose from 36 to 79 kB/s in 8 s | It waits until 1.5 s, and spares a dead end from which another voter was heard: 41 to 57 |
| Such a voter counted as missed, and was sought | 55 calls in 2 s ordered floods | A voter on a thin link gets time for one resent packet: 40, and steady |
| Each late answer at the start was traced by probes | 0.3 of a slow hub's core, at 800 hosts | A trace first probes its path's end alone |

In the first 6 measured seconds the mean host then carried 164 kB/s on 0.136 of a slow core. At 800 hosts it was 153 and 0.139. That play was stopped there, and so has no verdict.

## Under attack, lateness spreads

Thirty droppers spoil some 14 trees. Their floods put the hubs 30 to 100 ms behind, where 2 to 4 is usual. Other trees then take 350 to 450 ms, and their openers gave them up after 250. The next period had 131 lists, for 11,817 replies.
Most of those trees still brought all their replies. Regions overlap so much (one hub is in 96) that no flood needs to go wide for that.

| `large-utility`, droppers from 0 s | Lists, 2 to 4 s | Lists, 4 to 6 s | kB/s, 4 to 6 s | Hosts over 0.8 busy | Of 300 rounds from 4 to 8 s, in time |
| --- | --: | --: | --: | --: | --: |
| Before | 131 | stopped | | | |
| Openers wait amid floods | 13 | 69 | 1,303 | 208 | stopped |
| and relays carry by their lag | 13 | 25 | 810 | 102 | stopped |
| and fewer steps and outcomes go wide, and unordered replies keep to ring 0 | 8 | 14 | 671 | 58 | 284 |
| **and busy relays give other regions one fixed share** | 7 | 8 | 409 | 24 | 300 |

The fourth row went on growing, to 969 kB/s at 12 s. In the last, 20 false proofs came at 6 s and not at 8.
That play ran for 12 s to its verdict. **It missed 1 of 875 owed rounds,** by 170 ms, and its p99 of 1,461 ms misses the goal of 1,000. Proofs spread within 2.0 s. No play at this size got to the deaths or the exhausters.

Each rule by itself, on smaller meshes, before the last two rows' changes. Owed rounds missed:

| Mesh | Neither | Openers wait | Relays go by lag | Both |
| --- | --: | --: | --: | --: |
| `mixed800`, 40 authorities of 150, 30 droppers, hosts 6.2 times slow | 41 of 155 | 1 | 1 | 0 |
| `grid800`, 40 of 50, the 8 most central drop, 10 times slow | 6 of 315 | | | 1 |
| The same calm, 21 times slow, so that hubs are 0.9 busy without any flood | 190 and 209 of 320 | | | 89 |

**A mesh whose hubs are full when calm still collapses.** `plan` refuses such hubs.

## What failed

These are on the last mesh, where 131 rounds of 320 were saved.

| A relay refuses flooded replies | Saved | Why not |
| --- | --: | --- |
| beyond a fixed share, if it uses half a core and is outside the authority's heart | 164 | Nor did a share for all authorities do much: 179 |
| by its lag, from 25 ms on | 150 | By then the storm feeds itself. A hub cannot refuse to read what its neighbours send |
| if it uses half a core | 299 | Calm slow hubs do, so they would join any droppers in cutting the mesh |
| if it is overloaded at all | 320 | The same: a host is that from about 0.4 of a core |

A share among only the callers that are in debt was too generous: 184 saved, against 231. Small orders now count only while in debt, and large ones for 2 s.

**What is given up.** With the patch, a path through a relay that has fallen behind no longer counts as an honest way for floods. On busy hosts it also lets only one or two authorities at a time get all their replies through other regions.
In the product, amid floods, a voter whose region has just been cut learns one outcome up to 3 s after its opening, and a flood's trip later. Two lying openers can make their neighbours wait a fifth of the deadline before a list.

## Exhausters

In `slow-regions`, four of the five are neighbours of one hub. They sent it 10 MB a second, so that it fell behind, and its trees' wide floods did most of the harm far away.

| | Far host, times its calm bytes | Owed rounds missed |
| --- | --: | --: |
| Before | 2.3, and 4.8 after 8 s | stopped |
| A neighbour that signs too many floods is read slowly | 2.22 | 1 |
| at ten times the price | 2.28 | 0 |
| and the rules above | 1.84 | 0 |
| and with a cap on that debt, which had kept a restarted host out | **1.98** | 0 |

**Reading such a neighbour slowly is not in the product.** By itself it gained nothing, and it held up the honest votes that the flooder relayed: `TestNoiseConvictsNobodyAndStopsNoVote` got 102 of 150. It is kept as [a patch](patches/read-flooders-slowly.patch).
About half of what is left is the liars' own floods, within the fence. An opener needs that much to cross a cut region. The mesh of 800 with 50 voters, whose calm far host carries only 30 kB/s, was not played again.
A liar that sends no flood too many, but asks for pages of logs, is not slowed by this.

## `slow-regions`

With its five droppers, and no messages. Each seed saved all 1,176 owed rounds in time. No real hosts were run.

| Seed | Clear votes, p99 ms | Close votes | From there to the last voter | Far host, times its calm bytes |
| --- | --: | --: | --: | --: |
| 690001 | 415 | 693 | 269 | 1.05 |
| 690002 | 432 | 433 | 307 | 1.09 |
| 690003 | 426 | 341 | 247 | 1.06 |

## Not mended

When hubs are late, witnesses search for their partners through much of the mesh: 18 to 38 kB/s in these plays. An outcome for a dropper's victims still goes wide once.
