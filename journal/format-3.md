# Manifest format 3

**Problem.** Four pieces of work each needed a field in the manifest: the ends of terms, clearances, staged upgrades and a dispatcher's orders. Each change of format makes every gateway and verifier upgrade, so they were designed together. [The bytes](../spec/basics.md#manifest) are in the manual.

| Field | Where | Why there |
| --- | --- | --- |
| [the switch](upgrading.md): two releases with a SHA-256 for each architecture, a time, and the stored format | the header | A host on any release must read it, and check its signatures, without reading the content |
| ends | content and summary | A verifier with only an export needs them |
| clearance, trial, time to keep archived rounds, feeders, grants | content | Only hosts, gateways and signers read them, and those have the whole manifest. An export stays as small as it was |

At first only ends, the clearance and the trial mark acted. What does not act is encoded, validated, compared and reviewed, and `sign` and `publish` refuse it: a signed limit that no host enforces would be worse than none.

| Choice | Other option | Why |
| --- | --- | --- |
| A new kind of file, 6 | Kind 2, told apart by the format's byte | Version 4 calls an unknown kind "cannot judge", and extra bytes in a known one "malformed", which a verifier reports as forged |
| The header ends in `bytes`, to which later formats may append | Tagged fields throughout | Every value has one encoding, and tags need rules of order and defaults to keep that. Only the header must be read by a release that does not know it |
| A feeder's points are pairs of text | Typed addresses | Modbus, DNP3 and MQTT address a point differently, and a fourth protocol must not change the format. Voters check only the typed fields |
| Feeders are retired, and never deleted or renamed | Naming them in motions | One motion names all breakers of a step. A position takes two bytes, and must mean the same in an old tally |
| Kilowatts, as integers | Megawatts as decimals | Voters must agree on a sum |
| A grant is for one proposer, with two limits and [a shortest rotation](dispatch.md) | Roles | Above the lower limit a second agent approves. Roles can be expanded by `draft` |
| Ends are a list that only grows | An end in the authority's entry | A left branch's terms have numbers that the kept one may use again, so an end names its manifest's hash |
| A trial is marked in the manifest | A flag of `draft` alone | `sign` and `review` run elsewhere, and must reach the same verdict |

An end takes about 75 bytes in each export of the network.

**Wrong guess.** An end could be the date of the next manifest, with no question to the mesh. But the keys that this manifest revokes could then sign for every slot between the retirement and that date.
