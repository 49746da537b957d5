# KS2: a proved cheat voted again under a rotated key

State: limit

Known issue (Dealing with an intruder): A proved cheat votes under a new key if its rotation was signed before the office had the proof. Revoke it.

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

**A model-made second reading** could not break the argument for a proof that comes after the rotation is signed. Where the proof came first, it asked for a refusal.

**Second fix.** `publish` went by its host's proofs, even on the small side of a partition, or just after a start. It now takes a rotation only at a host that has heard the others' proofs and reaches most hosts. `TestHostThatMayHaveMissedAProofPublishesNoRotation`.
The outside check broke that with one culprit, at a cut vertex, that dropped only proofs. The hosts behind it reached most, and had asked only at their start. So `publish` now asks each running neighbour of the rotated host, under a fresh nonce. `TestHostBehindACulpritPublishesNoRotationOfIt`.

**Not taken:** a clearance for each rotation. It is one host's word, so an office that publishes at a compromised host would clear at that one too. It would help only if the office hands out a rotation that `publish` has refused, and it would add a step to every rotation.

**Third fix,** from a model-made review. A voter signs no readiness to stop while its term has a convicted key whose host was rotated with no readmission (`term/handover.go`, `freesCulprit`).
The old term votes on without the cheat until the operator readmits or revokes it. No new key is quarantined, and a voter that has stopped already goes on. `TestProvedCheatGetsNoVoteByARotationUntilItIsReadmitted`.

That costs a wait for every later change of that authority. The new key can still send messages, vote where the old one had no seat, and vote after a forced handover or a proof that comes too late.

**The limit's test.** `TestCulpritStaysOutAfterARotationThatOvertookItsProof` is an expected failure, and `TestCulpritThatWasProvedBehindAPartitionIsOutOnceThatHeals` its control.
Only a wait for every host could end it, and one dead host would then bar every rotation.
