# Messages that outlive any one disk

**Problem.** Losing or rolling back either host's disk must lose nothing and repeat nothing, at 1,200 messages a second
each way, with CPU for about ten syncs a second.

**The idea that removed most of the cost.** Four parties hold what matters: the sending agent and its host hold the
message, and the receiving agent and its host hold the cursor. No single sync is then needed for safety. So a message is
sent and delivered from memory, and only the receipts `queued` and `acknowledged` wait for a disk. Syncs can be 150 ms
apart without adding to the latency of a delivery, and a run that is consumed before the next sync is never written.
The obvious order (sync, send, sync, deliver) was not built: it puts both waits on every message's path.

**Two layers.** A channel between two incarnations is reliable and forgets everything at a restart. The mailbox then
feeds it all unfinished runs again. That resends payloads that the receiver has on disk, which is the price of having one
recovery path for intact, torn, old and empty disks. A host cannot tell those apart anyway.

**Runs, not messages.** What an agent sends to one receiver in one write stays one packed run: one record on the wire
and one on disk. The host never has a structure for a single message.

**A cursor must remember its gaps.** With a plain number as the cursor, a sender whose disk has gone back would hear
"confirmed up to 100", and call 50 consumed although it had expired into a gap.

| Cursor | Result |
| --- | --- |
| number and last gap (3443711) | Never a false `consumed`. Passed 3,000 random schedules. With partial confirms added, seed 1093 failed: a full disk refused 10 to 13, and 3 to 9 were then reported undeliverable although they had been consumed |
| hold later messages back until all before a hole are finished | Not built. An agent that reads several messages before confirming would wait for the expiry |
| number and up to 8 gaps, the oldest joined (266b170) | Chosen. The same test passed 6,000 schedules |

**`skip`.** A host with an empty disk that is offered message 111 cannot know whether 101 to 110 were finished or lost.
Taking it would turn a loss into a gap in silence. So the sender says how many numbers before the batch are finished, and
the default of 0 gets a refusal that says what to send again.

**Expiry without wall clocks.** A first sketch sent the time left. A segment that waits out a partition inside the channel
would then arrive as fresh. Deadlines now travel on the sender's monotonic clock, and each packet carries a reading of it.

That leaves the wall clock with one job: judging the runs on disk after a restart. A later batch of 3,000 schedules found
seed 1818, where an old disk and a clock 4 h back delivered a message that had been reported as never arriving. The first fix
(a5cb56c) held back a run that seemed to have been written in the future, until its agent offered it again. The simulator's
seed 147 then broke M2: its senders never offer twice, so a queued message sat behind a healthy link although the clock had
been wrong for only 0.1 s. Sending once the clock is put right would fail a run that was written under a clock that was ahead,
and was not built. Such a run now travels with its expiry by the wall clock, and the receiver's clock judges it.

**Do the tests bite?** Six bugs were planted, one at a time.

| Planted | Caught by |
| --- | --- |
| no resend when the receiver restarts | 15 of 24 random schedules |
| the cursor does not stop repeats | 19 of 24 |
| "never arrived" for a run that left | 11 of 24 |
| gaps counted as consumed | 1 of 24 |
| `skip` ignored | none of the mailbox's tests, whose agents are well behaved; the JSON test asks for that refusal |
| `queued` before the sync | nothing, since the agents' resends hide it. A test with a stuck disk was added, and fails on it |
