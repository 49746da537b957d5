# QA5: a forced handover skipped the term that it replaced

State: fixed

Found by a model-run test of handovers, on real hosts.

**How it showed.** An authority had moved once. Two of its four voters died, and it was forced on other hosts. Those copied nothing from the survivors, saved an id again, and let the last holders be retired. Version 3 refused the id.

**Cause.** The new voters had never heard that the second term began, so their boundaries did not list it. History took an unlisted term for one that had never begun.

**Fix.** History asks every earlier term, listed or not. And the driver of a forced term first asks the voters of the terms that it would pass for their boundaries.

**Test.** `TestForcedTermListsAndCopiesTheTermThatItReplaces` and `TestForcedTermWaitsForTheHistoryOfATermThatItDoesNotList`.

**Cost.** A forced term that passes another begins half a period later. If the passed term's hosts never came up, the term before must [answer for it](QF4-undone-move-stops-the-archive.md).
