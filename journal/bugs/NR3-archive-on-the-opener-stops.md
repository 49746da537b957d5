# NR3: `archive` on a round's opener never went past a slot that cannot close

State: fixed

Found by a model-run test of archives.

**Cause.** `archive/reader.go` passed only a slot that reads `overdue`, and the opener reads it as failed, with no evidence.

**Fix.** Both count as open, since neither has a certificate.

**Test.** `TestArchiveGoesPastASlotThatIsLongOverdueAndComesBackForItsOutcome`.

**Cost.** None.
