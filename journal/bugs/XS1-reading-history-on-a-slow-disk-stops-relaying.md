# XS1: reading history on a slow disk stops relaying

State: partly fixed

Known issue (Recovering and upgrading): A relay with a very slow disk can stop the rounds that cross it for half a minute, while it reads old history.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A relay's drive takes 0.3 s for a read (`--read=`), and none fails. Run `qmesh archive` there
- **How it shows.** **No round crosses that host for 12 to 40 s:** 0, 5, 13 and 16 of 20 slots were saved, in an authority where it has no vote. Its links drop again and again. FD11 and RC9 need a hung disk
- **What is right.** The reader waits, and the host relays
- **Cause.** `store/base.go` `patientFile.ReadAt` blocks the event loop. `readStuckAfter` bounds one page, and nothing bounds an event, such as a listing of 512 slots. `api/share.go` `post` charges it 50 ms at most
- **Fix.** A listing, a pruning or a page for a peer first reads its rows beside the loop, so only its caller waits for the disk (`store/warm.go`).
- **What is left.** The case above still fails: 5, 11, 14 and 18 of 20 slots were saved, on an overloaded machine. A trace found the loop reading in an archiver's `settle`, in answers to surveys, in `listHeld` and in `bytesPerDay`. Each needs warming too, or cores that can wait for a row.
- **Cost.** Each listed row is read twice. A scan takes 16 rows at a time, where it took 128.
- **Tests.** `TestTheLoopWaitsForNoRowThatWasWarmed` and `TestTheLoopWaitsForNoneOfTheNewestRowsAfterWarming`. `TestTheLoopWaitsForNoRowAtAll` is expected to fail.
