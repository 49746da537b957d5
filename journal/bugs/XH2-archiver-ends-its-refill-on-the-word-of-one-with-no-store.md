# XH2: archiver ends its refill on the word of one with no store

State: open

Known issue (Voting): Archiver ends its refill on the word of one with no store.

Found by a model-run test of version 5, on real hosts.

- **Steps.** One of two archivers gets a new disk while the other's disk is read-only for 10 s. That one's files stay whole. The operator waits until no status speaks of copying, and then replaces the second disk
- **How it shows.** The first says that it has refilled, with 0 of 150 pruned tallies. After the second replacement all 150 are gone, and read `archived`
- **What is right.** The refill goes on until the other archiver has its store again
- **Cause, by reading.** A host with no store answers requests for pages with empty ones (`history/page.go`, `onPage`; `onHolds` and `onHoldings` do wait for a sync). `history/refill.go`, `refillFrom`, ignores the page's standing, and `resumeRefill` ends the refill for good. Only the routine check, a page or two in 60 to 90 s, brings any back. `manifest clear` goes by the same flag
- **Tests.** None yet.
