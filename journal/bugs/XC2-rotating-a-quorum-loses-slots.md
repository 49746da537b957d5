# XC2: rotating all voters' keys at once loses slots

State: partly fixed

Known issue (Changing the network): One slot can be lost when a third of the voters get new keys at once. Rotate fewer at a time, or publish at a voter.

Found by a model-run pilot, on real hosts. Four voters rotated in one manifest, and three slots had no decision. The manual said that none is lost.

**Cause.** A host takes up a new key by beginning a new incarnation, as soon as it has the manifest. One that has restarted votes in no slot that it may have voted in before, and the handover then waits for its referees.

**Fix.** The incarnation that ends for a new key has a last event. In it, it gives up its lease on the next slot, and leaves word of which terms it can have forgotten nothing of. A disk that has those writes has all before them.
In the simulator, four voters that rotate at once lost two slots at each of 14 moments in a slot. They now lose none.

**Wrong guess.** That the store keeps an incarnation's last writes, as the simulator's does. It dropped them, so on real hosts the fix undid an earlier one, and a rotation beside a dead voter and a restarted one stopped all rounds.
A model-run test of real hosts showed it. The store now writes them: `TestRotatedHostVotesInTheVeryNextSlot`.

**What is left.** The slot of the rotation itself, if its round has not ended by then. The review says so.

| Option | Why not |
| --- | --- |
| Let the hosts restart in turn | What a host signs under the new manifest with its old key is void, so it cannot wait |
| Refuse such a draft | After a suspected theft, all keys at once is right. With two or three voters, no rotation would be left |
| Change the key without a new incarnation | The links' certificates, the log's chain and every proof rest on one key for each incarnation. It would save the last slot too, and was not tried |

**Test.** `TestRotatingAllVotersAtOnceLosesNoSlot`. As an expected failure it had crashed the hosts, which is a blackout and no rotation.

**`publish` waits for a lull,** for up to 3 s, unless the manifest also revokes or readmits a host: `TestRotationOfAllVotersWaitsForTheRunningRound`.
That spares only the rounds that its own host has heard of. One that opens while the manifest spreads, or lasts longer, is still lost.

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
