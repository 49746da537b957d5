# KW17: two kinds of loss in the store passed unseen

State: fixed

Found by a model's reading of the journal. Damage to both copies of the log's last record looked like a torn write, and tables of over 65,536 rows were never counted.

**Fix.** After each sync the log notes its end in a sector of its own. A log that ends before that is damaged. A survey between the store's jobs counts the large tables and checks their rows, and follows the checkpoints made meanwhile.

**Tests.** `TestDamageToBothCopiesOfAnyRecordIsReported`, `TestARecordThatACrashToreIsNoLoss`, `TestTheSurveyFindsARowHiddenInALargeTableAndNoneThatTheHostChanged`.

**Cost.** A third block for each sync, and one reading of the whole history after each start. Counting at the start would have kept an archiver of 300 GB from voting for hours.
The note first gave the file its full length without a sync, which the test of power cuts caught. The note reaches the disk with the next sync, or when the kernel writes it, so a power cut before that, together with damage to both copies, still looks torn.
