# FQ1: two manifests with one number got honest hosts quarantined

State: fixed

**Found** by two model-run tests, of containment and of the operator's tools. A manifest was drafted again after a slip, or in a stale copy of the office. Within seconds, hosts on each side convicted those on the other.

**Cause.** Links and signatures knew a manifest by its number alone. A host judged the other side's frames by its own hosts and keys, found forgeries, and was then convicted for vouching for them.

**Fix.**
- The greeting carries the hash. Neighbours that differ drop the link, and `status` shows both hashes. A host that gets a manifest while its neighbour's is being checked sends the hash before any frame.
- In format 2 each signature covers the hash of the manifest that it names, so a liar who carries bytes across convicts nobody. `draft` writes that format from the second manifest on. A first manifest is the network's identity, and has no branches.
- `manifest install --leave-branch` is the way back. It keeps `data/` unless the left branch has begun a term or used an identifier in another way. The host makes the same check at its start.

`sign` was not given a memory of what it has signed. A manifest that a host has refused must be drafted again under its number, and a second copy of the office would not share the memory.

**What each kind of proof takes for granted**

| Kind | Both sides must agree on | Why no slip, restore or clock breaks that |
| --- | --- | --- |
| conflicting ballots, motions, tallies; forked or broken log | only the signer's key | Both statements are of one incarnation. A restore or a change of branch begins another |
| forged vote | the term's seats | The ballot's manifest is at least the term's, and its hash covers that |
| early vote | the slot's start | The same. Both times are signed by one incarnation, and no clock is read |
| forged relay, forged bundle, falsified log | other hosts' keys and links | What a block passes on names no later manifest than the block's own, whose hash covers it |
| false vouch | the verdict on a fact | A vouch speaks for no later manifest than its own. A judge that lacks a manifest, or cannot read it, cannot judge |

**Cost.** The mesh stays split until the operator acts. Verifiers and actuators of earlier releases cannot judge a network once it has a manifest of format 2.
Two branches that an earlier release has signed, both in format 1, are kept apart only by the links.

**Tests.** `TestNeighboursOnTwoBranchesStayApartAndBothSayWhy`, `TestAHostNamesItsManifestToAPeerThatHasThatNumberAlready`, `TestWhatAnHonestHostSignsOnOneBranchConvictsItOnNoOther`, `TestHostLeavesABranchWithItsData` and `TestTallyOfATermOnAnotherBranchIsNeitherReadNorDeleted`.
The simulator draws forks, and `.ci/check-planted` has it find this bug, and those of [KS1](KS1-thief-of-a-retired-key.md) and [FQ4](FQ4-slow-office-clock.md).
