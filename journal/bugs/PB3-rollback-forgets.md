# PB3: rolling an upgrade back forgets the tallies that were saved since

State: limit

Known issue (Recovering and upgrading): Tallies are forgotten, and an id can be saved again, if all disks are put back at once. Recover one host at a time, and archive first.

Found by a model-run test of the upgrade. After the backups were restored, a saved slot read `empty`, and its id was saved again. The changelog had warned only of messages.

**Why it has no fix.** All disks go back at once, so no host holds a trace of the tally. The earlier release cannot be changed to read newer folders, and must refuse them, or it would delete messages. The changelog now says what is lost, and what to do first.

**Test.** `TestSavedSlotOutlastsTheRestoreOfEveryDisk`, an expected failure. `TestSavedSlotOutlastsABlackoutAndTheRestoreOfOneDisk` is its control.

**A model-made second reading** found no trace by which a host could tell the restore of all disks from a blackout, so that half holds.
The other half needs more faults than are allowed, but comes from the rule that a first quorum begins without the silent. A wait for all voters would end it, and dated ids could be saved meanwhile.
That wait now holds for any host that has run before: see [referees](../referees.md#what-a-second-reader-broke). A folder from before its first start still passes for a new one.

**Tried.** [A first start waits for all voters](../patches/first-start-waits-for-all-voters.patch) too. But three voters that have never run, beside a fourth that is silent, are also a new mesh with one faulty voter, which must work.
With the patch such a mesh refused every undated id for as long as the fourth stayed away. `TestArchivingGoesOnWithAVoterThatNeverComes`, `TestVoterThatStartsLateHelpsToNoSecondFirstStart` and two tests of a rotation with one voter gone failed.
That is a stop within the allowed faults, in exchange for a loss that needs a quorum's folders put back, so it was not kept.

`TestIDOutlastsAQuorumsFoldersFromBeforeTheirFirstStart` is expected to fail. `TestIDOutlastsOneFolderFromBeforeItsFirstStart` is the control.
