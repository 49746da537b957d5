# XC2: rotating all voters' keys at once loses slots

State: open

Found by a model-run pilot, on real hosts. Four voters rotated in one manifest, and three slots had no decision. The manual said that none is lost.

**Cause.** A host takes up a new key by beginning a new incarnation, as soon as it has the manifest. One that has restarted votes in no slot that it may have voted in before, and the handover then waits for its referees.

**What is mended.** Only the warning. The review names each authority whose quorum restarts, and the manual no longer promises otherwise.

| Option | Why not |
| --- | --- |
| Let the hosts restart in turn | What a host signs under the new manifest with its old key is void, so it cannot wait |
| Refuse such a draft | After a suspected theft, all keys at once is right. With two or three voters, no rotation would be left |
| Change the key without a new incarnation | The links' certificates, the log's chain and every proof rest on one key for each incarnation. That is the real fix, and was not tried |

**Test.** `TestRotatingAllVotersAtOnceLosesNoSlot` is the expected failure.
