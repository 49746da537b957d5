# PB3: rolling an upgrade back forgets the tallies that were saved since

State: open

Found by a model-run test of the upgrade. After the backups were restored, a saved slot read `empty`, and its id was saved again. The changelog had warned only of messages.

**Why it has no fix.** All disks go back at once, so no host holds a trace of the tally. The earlier release cannot be changed to read newer folders, and must refuse them, or it would delete messages. The changelog now says what is lost, and what to do first.

**Test.** `TestSavedSlotOutlastsTheRestoreOfEveryDisk`, an expected failure.
