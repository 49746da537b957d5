# LC7: one void tally made honest hosts shun each other

State: fixed

**Found** by a model-run test of the core, on real hosts. After a forced handover had voided a tally, new voters could read no true tally of any authority that the old ones held. A voter with a new disk never finished copying.

**Cause.** Hosts served void records in their pages. The receiver took one for a forgery, dropped the page, and shunned the peer for a minute. Each retry renewed that.

**Fix.** A page leaves void records out, and a receiver drops one without blame. After 512 in a row a page shows the last, so that the copy goes on. That counts only for a whole page in the past, since stolen keys could otherwise turn pages for ever.
A reader no longer waits for a pruned slot once its archiver's page has shown nothing there.

**Cost.** A host that sends void records is no longer shunned for it. They are checked at the pace of any other page.

**Tests.** `TestVoidTalliesHideNoTrueOne`, `TestVoterWithANewDiskCopiesPastATallyThatWasVoidedForItsDate` and `TestVoidTallyOnAnArchiverHoldsUpNoReadOfItsPrunedSlot`.
