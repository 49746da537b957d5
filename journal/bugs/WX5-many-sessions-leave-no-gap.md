# WX5: beyond 512 waiting sessions of a pair, two lost disks left no gap

State: fixed

Found by a second reader of [WA2](WA2-both-disks-take-a-message.md), on real hosts. The fix was tried only in simulation.

- **How it showed.** 600 sessions each had an acknowledged message. Both hosts lost their disks, far apart, and 512 gaps came. With 400 all came, but the next message waited 41 s.
- **Cause.** The sender's host kept 512 orphans of a pair and 4,096 in all, in one list that each run scanned. It also checked each counterfoil again when it was asked about it, and passed over all questions beyond 256. The receiver's host gave its gaps only the room of a former host's.
- **Fix.** It keeps 16,384 of a pair and 131,072 in all, which is more than an outbox has sessions. They have an index (`mailbox/orphanage.go`). A counterfoil that is stored is not checked again. Those that do not fit among a channel's waiting words go before the next run, where they were dropped. Gaps from the sender's own host have the room that its messages would have had.
- **Test.** `TestThousandsOfSessionsEachLeaveAGapAheadOfTheNextMessage` has 513 sessions, and all 9,216 that a pair may have. It takes the place of the expected failure, which had 512 gaps of 513.
- **Cost.** Up to about 25 MB of memory after a lost disk. Nothing new is sent, and the rows are the same. With no later message behind them, a pair's gaps come 512 at a time, as the receiver confirms.
- **Not needed.** A limit on counterfoils in flight was built, for a host that is paused and then gets them all at once. Pauses of 5 to 15 s lost none without it.
- **Two leads, from a model-run second reading.** Neither was run. A channel's questions about orphans are dropped beyond 256 KiB, which takes several full pairs, so one could outlive its confirm and become a marked gap. And version 7 reads all these rows after a way back. It scans them for each run, and tells only 256 KiB of them ahead of it.
