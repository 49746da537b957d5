# KS1: the thief of a retired key shut out its honest successor

State: fixed

**Found** in the manual's own limits, and shown on real hosts by a model-run test of containment. A host that had missed a rotation, and whose clock was behind, took a proof against the retired key and quarantined the new one.

**Cause.** `match` in `audit/quarantine` kept a rotated host out if the proof had come before the rotation was drafted. It judged that by two wall clocks, the host's and the office's.

**Fix.** That branch is deleted. A host is quarantined exactly if a proof convicts the key that the newest manifest gives it. [KS2](KS2-rotated-cheat-votes.md) has what now keeps a cheat from being rotated.

**Test.** `TestThiefOfARetiredKeyShutsNobodyOutThroughAHostThatMissedTheRotation`, with a clock an hour behind.

**Cost.** A culprit that an earlier release held under its next key votes after the upgrade. Every host with the proof pages for it.
