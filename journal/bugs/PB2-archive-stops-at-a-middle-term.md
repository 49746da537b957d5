# PB2: after old voters were retired, `archive` stopped for good at an empty slot of a later term

State: fixed

Found by a model-run test of disks and moves. An authority moved, its old hosts were retired, and a third term began.

**Cause.** A report named only the term of a page's first slot, and the newest. For a slot of a term between them, a reader also wanted the pledges of the first term, whose quorum was gone.

**Fix.** A report lists each term that holds some of its slots.

**Test.** `TestSlotOfAMiddleTermReadsEmptyInAListingThatBeginsInALostOne`.

**Cost.** A report has another layout.
