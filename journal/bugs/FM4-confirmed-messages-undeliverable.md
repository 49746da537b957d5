# FM4: confirmed messages ended `undeliverable`

State: partly fixed

**Found by** model-run tests of messages and of the clients' record, on real processes. KW7 and FM10 share this account.

**How it showed.** Readings with 1 s to live alternated with commands of an hour. The receiver confirmed every command, and all but eight ended `undeliverable`. A restart of the receiver's host did the same (KW7).
With 9,000 of each, no `consumed` came at all (FM10).

**Cause.** A mark joined all but eight gaps, and marks were merged by the union of their gaps. So the vaguest copy won, even over what a host had seen itself. Against a host that makes gaps up, the outbox ignored every status once a stream had 8,192 outcomes.

**Fix.** A mark is extended and never merged, so nothing doubts what it already says. The receiver's host keeps each gap apart until the sender's has it on disk, pays for that from the sessions' budget, and reports them in pages.
Cursors list up to 2,048. An agent's joined gap says nothing against a message that this life of the host handed over first. The outbox now leaves only a gap that ends inside a run to expire.
One more cause turned up in the reading: a gap that waited for its run's expiry held back the receipts of all later runs.

**Tests.** `TestEveryConfirmedMessageBetweenGapsEndsConsumed`, `TestGapsThatAnAgentJoinsDoubtNothingThatItsHostHandedOver` and `TestConsumedReceiptsComeHoweverManyMessagesExpiredBetween`.

**Cost.** A run's record has one more number. A cursor can be about 70 kB longer for each stream with many gaps, and 600 kB in all. Past these bounds a host cannot know, and says "may have arrived".

**What went wrong on the way.** We first kept only eight of the gaps that the sender had on disk. An outside run in which a sender's disk was wiped then gave five such receipts, probably for that reason. The last 256 now stay apart.

**Not built.** Holding deliveries back until the sender has heard. Acknowledged messages would then expire while their agent waits for them.

**What is left.** After a sender's disk is lost, a confirmed message with over 256 gaps behind it can end `undeliverable`. That has no expected failure.
