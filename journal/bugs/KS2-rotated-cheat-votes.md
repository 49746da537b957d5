# KS2: a proved cheat voted again under a rotated key

State: partly fixed

**Found** in the manual's own limits, and shown on real hosts by a model-run test of containment. After a rotation, a host that lost its disk counted the cheat's ballot.

**Cause.** Hosts accepted the rotation, and each decided by its own memory whether the proof had come first.

**Fix.** The tools refuse to rotate a convicted key (`proof.CheckRotations`). `publish` goes by the running host's proofs. `draft`, `review`, `sign` and `install` go by the folder `proofs/`, in which each host keeps a copy of its own, and which `enrol.yml` fills at the office.
A file there that proves nothing gets a remark and stops nothing, since a stolen host may have written it.

**What stays.** An office without the proof can still sign the rotation, and the culprit can spread it. Then it votes, and `QmeshCulpritUnsettled` pages until it is readmitted or revoked.
No rule on hosts can do better. Take two histories: a cheat is proved and then rotated, or an honest host is rotated and a thief of its old key then signs the same evidence.
A host with an empty disk gets the same manifests and the same proof in both. If it shuts the new key out, it quarantines an honest host in the second.
A certificate of two thirds of the mesh for each rotation was considered. It shuts out honest successors while a third is down.

**Tests.** `TestRotationEndsNoQuarantineUnlessTheOperatorAsks`, `TestConvictedKeyIsNotRotatedWhateverTheOfficesClock`, `TestProofThatComesAfterARotationStandsUntilTheReadmission`, and `.ci/check-fleet`.

**Cost.** The office needs the hosts' proofs, and a rotation can be refused.

**A model-made second reading** could not break the argument for a proof that comes after the rotation is signed. Where the proof came first, a refusal would do: `sign` could want a clearance for each rotation, from a host that reaches most others and holds no such proof.
[one-door](../one-door.md) weighed that and left it, so that case is a choice and no hard limit. Both cases page.
