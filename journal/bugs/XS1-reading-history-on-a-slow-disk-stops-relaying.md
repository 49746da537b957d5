# XS1: reading history on a slow disk stops relaying

State: partly fixed

Known issue (Recovering and upgrading): A host relays nothing while it reads a single row that is out of memory, which takes seconds on a very slow disk.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A relay's drive takes 0.3 s for a read (`--read=`), and none fails. Run `qmesh archive` there
- **How it shows.** **No round crosses that host for 12 to 40 s:** 0, 5, 13 and 16 of 20 slots were saved, in an authority where it has no vote. Its links drop again and again. FD11 and RC9 need a hung disk
- **What is right.** The reader waits, and the host relays
- **Cause.** `store/base.go` `patientFile.ReadAt` blocks the event loop. `readStuckAfter` bounds one page, and nothing bounds an event, such as a listing of 512 slots. `api/share.go` `post` charges it 50 ms at most
- **Fix.** A listing, a pruning or a page for a peer first reads its rows beside the loop, so only its caller waits for the disk (`store/warm.go`).
- **Second fix.** The case still failed, with 9 of 20 slots. So an archiver's settling, surveys, lists of what is held, sweeps, the scan for tallies in force, a follower's backlog and reads of old slots now warm their rows too.
  The sample of sizes is read at the start. Then 20 of 20 were saved and no link dropped. The loop waited for the disk 3 times, where it had waited 26.
- **What is left.** A later run traced three waits of 0.3 s in 40 s, and again saved 20 of 20: `lastPending` as a follower attaches, `oldest` in a survey's answer, and `LastDecided` for a receipt. Each was a later page of one large row.
- **Not built.** Warming those three would leave some sixty other calls that read the store, and the kernel can drop any page. Giving up on the store sooner than 5 s drops every link, which costs more than the wait. Ending it takes cores that can wait for any row, or a relay beside the loop, and either is a redesign.
- **Cost.** Each listed row is read twice. A scan takes 16 rows at a time, where it took 128. A follower that is behind gets no motion until its page has been read.
- **Tests.** `TestTheLoopWaitsForNoRunOfOldOutcomes`, `TestTheLoopWaitsForNoRowThatWasWarmed` and `TestTheLoopWaitsForNoneOfTheNewestRowsAfterWarming`. `TestTheLoopWaitsForNoRowAtAll` is expected to fail.
