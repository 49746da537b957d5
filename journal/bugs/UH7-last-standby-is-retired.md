# UH7: `publish` retired the last holder of saved tallies, if it was a standby or the others had lost their disks

State: limit

Known issue (Changing the network): A revocation can take away the last copies of old tallies. The review warns of it.

Found by two model-run tests of the operator's tools, on real hosts. An only voter was revoked, or had lost its disk, and its standby was then retired with the only copies. In the second case an id was saved again.

**Cause.** The check ran only if a quorum of a term's voters left the manifest, and took every voter that stayed for a holder.

**Fix.** It also runs for a standby, and whenever those that leave and as many lost disks as the term tolerates, at least one, would be a quorum. A voter that stays counts only if it says that it has lost nothing.

**Tests.** `TestStandbyThatIsTheLastHolderIsNotRetired`, `TestOnlyVotersHelperIsNotRetiredWhileItHasTheOnlyCopies`, `TestHalfOfTheVotersAreNotRetiredWhileAnotherHasANewDisk`.

**Cost.** Such a retirement is refused while the voters that stay are down. Asking at every retirement would take a survey for each term of each of the host's authorities, so more lost disks than that can still go unnoticed.

**Why a revocation is not held up.** In one run the last holders are honest, and down for a day. In another they are stolen, and keep silent about their history while they vote or relay. Those who ask hear the same.
Only a wait saves the tallies in the first, and it would let the thief stay for good in the second. So the review names the authorities at risk, and the operators decide. A revocation erases no disk.
Since [shares](../shares.md), it takes more hosts than the voters tolerate faults.

`TestTallyOutlivesTheRevocationOfAllItsHolders` is expected to fail, and `TestTallyOutlivesTheRevocationOfOneHolder` is its control.
