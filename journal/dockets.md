# Floods that slow hosts can afford, with every proof kept

**The problem.** On 800 slow hosts behind 30 droppers, version 6 misses 93 and 100 of about 290 winnable rounds. Version 5 missed 1 and 9, but let forgers go unproved ([XQ9](bugs/XQ9-changed-votes-leave-no-proof.md), [K18](bugs/K18-colluding-junctions-forge-bundles.md)).
Throwaway switches on the same 40 machines show the two causes. Each figure is one run.

| Build | Junctions check | A relay, for each parcel | Missed | p50 ms |
| --- | --- | --- | --- | --- |
| Version 6 | every bundle | checks a frame, and signs one | 93, 100 | 1,527, 1,678 |
| | one in 16 | the same | 19 | 1,352 |
| Version 5 | every bundle | checks its seal | 59, 61 | 1,559, 1,589 |
| | a quarter | checks its seal | 7, 4 | 1,339, 1,368 |
| | a quarter | does neither | 1, 9 | 1,052, 1,247 |

## What must stay

1. No honest host can be convicted, whatever its neighbours send, and whenever they or it crash.
2. A lone host that changes or invents a vote, a call or a bundle is convicted if it signs for what it sent. If it will not sign, it has only dropped the packet. No plea may free it.
3. A caller checks all that it counts. A forgery never shuts out the true copy, and spends no honest host's allowance.
4. What forgers can make a junction do is bounded by the manifest, and fits the hardware. No peer chooses which manifest is loaded. Two colluders cannot keep forgeries flowing with no proof.
5. Any honest path delivers, within the round.

## Dockets

A **docket** is a host's signed and numbered list of the SHA-256 of bundles that it has checked itself. Those bundles are its **bodies**.

| | Rule | Without it, [the model](../model/dockets.pml) |
| --- | --- | --- |
| D1 | A junction checks each bare bundle, charges its voter's allowance, and lists it in its next docket. It lists its own too. A bare bundle goes no further | `DOCKET_UNCHECKED` convicts an honest host |
| D2 | Dockets flood as bundles do today, each by itself: seen by signer and number, and charged to the signer, on each way and on all together. One goes on though all its bodies have passed under another | `SEEN_BY_BODY` and `ONE_ALLOWANCE` lose the bundle |
| D3 | A docket travels whole. It is seen, charged and passed on only once its signature is checked and all its bodies are at hand. It is dropped when none is wanted | `SEEN_BEFORE_CHECK` and `SEEN_BEFORE_WHOLE` lose it |
| D4 | A parcel may give just the hash of a body that has lately crossed that way. So each way has a **shelf** for the bodies that it brings, before any check and whatever becomes of their docket | `DROP_REFUSED_BODIES` and `ONE_SHELF` lose it |
| D5 | A caller checks each body that it takes. Only then does that change anything under the voter's name. Junctions check a secret sample | `UNCHECKED_BODY_TAKES_ITS_NUMBER` loses it |
| D6 | A false body convicts the docket's signer, and costs the way nothing. A false docket convicts the parcel's sealer | `SEALER_ANSWERS_FOR_BODIES` convicts an honest host. `FORGERY_MUTES_THE_WAY` loses the bundle |

A signer's allowance is that of the voters on its chains and dead ends, by the receiver's manifest. It grows by those of quarantined junctions next to it, whose dockets are worth nothing.
A junction serves its own voters first, and stands in for others with what is left. Seals get a new purpose and port, since an old seal answers for its bundles.

### Options

| Option | Verdict |
| --- | --- |
| Drop finished bodies from a docket, and keep their hashes | A liar can then rush a docket with none, so "seen" and "came" are needed for each docket and body. D3 has no such state. It costs the bytes of finished replies that share a docket with a wanted one |
| Flood bodies, each under the first docket that comes | Fewer checks. But a liar dockets true bodies, and overspends further on, and the honest copy has by then been suppressed. This is `SEEN_BY_BODY` |
| The same, and a junction that refuses a docket checks its bodies itself | It delivers. But a hub that strips dockets puts the whole mesh back to today's cost, with no proof |
| No shelf | On `grid800`, 427 of 800 hosts have two first junctions, so links would carry half as many bytes again |
| Short marks in place of hashes | A voter could make two of its own bundles collide, and so spoil an honest docket |

### Counts

With two openers for each authority placed at random, `grid800` has 231 junctions. The median one is first for 4 hosts, itself included, and the largest for 24.
With all 800 hosts flooding, a junction checks about 9,000 bundles a period today. It would check 2,900 dockets at a gap of 160 ms, or 4,600 at 100 ms, and the median one 50 bundles.
A caller checks about 900 bodies a round, as it does now. On `mixed3000` the median junction is first for only 2 hosts, so dockets gain less there, and scopes must do the rest.

## The two waits

A reply now waits twice, for its bundle and for its docket. We guessed that dockets would make bundles cheap, so that both waits could be short. [At full size](full-size-runs.md) each shorter wait was slower:
a full hub pays for each parcel and docket, whatever it carries. So voters send on one beat of the wall clock, and a junction lingers an eighth of a beat for them. One docket then has them all.

On 118 hosts we first kept 62 ms and no beat. `overload-attack`, played for 16 s, with seeds 4 to 7 on four shared cores, and seed 4 on a core for each host:

| Bundles | Dockets | Four cores: owed missed | Refused | Own cores: p99 ms | Core a host |
| --- | --- | --: | --: | --: | --: |
| Version 6 | none | 3 | 2 | 483 | 0.0213 |
| 62 ms apart | 31 ms | 12 | 14 | 497 | 0.0179 |
| the same, and twice that where CPU is short | 31 ms | 12 | 14 | 497 | 0.0179 |
| A beat of 62 ms | 62 ms | 7 | 14 | 516 | 0.0171 |
| **A beat of 125 ms** | one for each | 3 | 3 | 601 | 0.0174 |

We took the longer beat beyond 64 hosts. It costs an attacked round on idle hosts 100 ms, and saves rounds on full ones. We chose it on these seeds, of which two are KL9's.

A junction's **flock** is the hosts that have no nearer one. They send a little sooner for each hop, and it signs as soon as those of the last beat have come. It waits twice the linger for one that is late.
A bundle from another flock waits three lingers for its own junction's docket. If that comes, it is listed only with the next beat. In a test that saves one check in five.
It first held in small meshes too, which have no beat, and two plays on thin chains then had a late round each.
Our first form let a flock's own bundle wait so too. A liar that listed it first then held it for 133 ms, with no proof. [A phase for each flock](patches/beat-for-each-junction.patch) was slower than one for all.

**What dockets have gained is small.** On 800 slow hosts a flooded round is still about 230 ms slower than version 5's, which checks a quarter of the bundles and no seal.

## Ahead of the frame

Calls and parcels wait for no block: see [ahead.md](ahead.md).

## What the models leave out

[model/README.md](../model/README.md) gives its size and bounds. It has no time, manifests that differ, incarnations, the sample's rate, or a lost parcel on an honest way. The simulator has those: see [second-reading-dockets.md](second-reading-dockets.md).

## What a second reading of the design found

The first model's claim that a forgery gives a proof was vacuous. It now fails with `FIRST_HAND_UNCHECKED` or `PLEA_OF_PASSED_ON`.

| Hole | As built |
| --- | --- |
| After a lost parcel or a restart, a docket that names a body by its hash is never whole | A body is left out for only 500 ms after it crossed, and not after a send has failed |
| After a junction's restart, replayed dockets spend an honest allowance | One that is further behind than its signer may send in 2 s is dropped uncharged |
| A receiver that lacks a proof refuses a stand-in's whole dockets | Bundles from outside a junction's own chains get only what the rest leave |
| The sample has no stated rate | All bodies of a docket that comes straight from its signer, and one in 64 of the others |
| One wanted body carries its docket into other regions | It still does. A docket takes a way if any of its replies may |
