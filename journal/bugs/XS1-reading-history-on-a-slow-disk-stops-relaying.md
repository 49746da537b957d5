# XS1: reading history on a slow disk stops relaying

State: open

Known issue (Recovering and upgrading): Reading history on a slow disk stops relaying.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A relay's drive takes 0.3 s for a read (`--read=`), and none fails. Run `qmesh archive` there
- **How it shows.** **No round crosses that host for 12 to 40 s:** 0, 5, 13 and 16 of 20 slots were saved, in an authority where it has no vote. Its links drop again and again. FD11 and RC9 need a hung disk
- **What is right.** The reader waits, and the host relays
- **Cause, by reading.** `store/base.go` `patientFile.ReadAt` blocks the event loop. `readStuckAfter` bounds one page, and nothing bounds an event, such as a listing of 512 slots. `api/share.go` `post` charges it 50 ms at most
- **Tests.** None yet.
