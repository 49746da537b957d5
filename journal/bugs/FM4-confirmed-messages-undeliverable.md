# FM4: confirmed messages ended `undeliverable`

State: limit

Known issue (Sending messages): A consumed message can end `undeliverable` after a lost or old disk. Ask the receiver before you send it anew.

**In version 5.** The receipt is true, and the manual now words it as "not known to be consumed". `TestCursorAloneTellsOfTheMessagesBetweenItsLastGaps` pins the bound. The rest of this page tells of version 4.

**Found by** model-run tests of messages and of the clients' record, on real processes. KW7 and FM10 share this account.

**How it showed.** Readings with 1 s to live alternated with commands of an hour. The receiver confirmed every command, and all but eight ended `undeliverable`. A restart of the receiver's host did the same (KW7).
With 9,000 of each, no `consumed` came at all (FM10).

**Cause.** A mark joined all but eight gaps, and marks were merged by the union of their gaps. So the vaguest copy won, even over what a host had seen itself. Against a host that makes gaps up, the outbox ignored every status once a stream had 8,192 outcomes.

**Fix.** A mark is extended and never merged, so nothing doubts what it already says. The receiver's host keeps each gap apart for as long as the sender's keeps its receipt, pays for that from the sessions' budget, and reports them in pages.
Cursors list up to 2,048. An agent's joined gap says nothing against a message that this life of the host handed over first. The outbox now leaves only a gap that ends inside a run to expire.
One more cause turned up in the reading: a gap that waited for its run's expiry held back the receipts of all later runs.

**Tests.** `TestEveryConfirmedMessageBetweenGapsEndsConsumed`, `TestGapsThatAnAgentJoinsDoubtNothingThatItsHostHandedOver` and `TestConsumedReceiptsComeHoweverManyMessagesExpiredBetween`.

**Cost.** A run's record has one more number. A cursor can be about 70 kB longer for each stream with many gaps, and 600 kB in all. The receiver's host keeps about 2,000 gaps of such a stream where it kept 256, at 16 bytes each. Past these bounds a host cannot know, and says "may have arrived".

**What went wrong on the way.** We first kept only eight of the gaps that the sender had on disk. An outside run in which a sender's disk was wiped then gave five such receipts, probably for that reason. Keeping the last 256 only moved the limit:
an agent may ask for any receipt that its host remembers, so all of those must outlast that host's disk (`TestSenderWhoseHostLosesItsDiskLaterIsStillToldWhatWasConsumed`, with 2,000 gaps).

**Not built.** Holding deliveries back until the sender has heard. Acknowledged messages would then expire while their agent waits for them.

Nor did we bound what a sender's host lets out ahead of the confirms. Messages past that bound would stay on one disk for as long as their receiver is away, so a vague receipt would be traded for a loss.

**What is left.** If the receiver's disk is lost with over 2,048 gaps that the sender's host has not heard of, the cursor alone tells of them. The messages between the oldest end `undeliverable`, with "may have arrived".
No cursor of bounded size can do better ([mail-limits.md](../mail-limits.md#more-gaps-than-a-cursor-lists)). Its expected failure became `TestCursorAloneTellsOfTheMessagesBetweenItsLastGaps`. Version 3's library has a lower bound: [SC4](SC4-old-library-joins-gaps.md).

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.
