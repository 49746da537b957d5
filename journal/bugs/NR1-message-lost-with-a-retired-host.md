# NR1: A queued message was lost with no gap when its sender moved and its host was retired

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** "open" was queued while the receiver's host was down. One manifest moved its sender and retired the old host, which was running. The receiver got "close", and no gap.

**Cause.** Only the old host knew of the message, and the manifest ended its links.

**Fix.** `publish` asks each host that is to be retired, and refuses while one holds a message or a gap that its receiver's host lacks (`mailbox/leftovers.go`).
The first script is now refused. With the receiver's host started and the manifest published again, it got a gap and "close" in 3 of 3 runs.

**Tests.** `TestHostIsNotRetiredWithAMessageThatOnlyItKnowsOf`, `TestHostMayNotRetireWhileOnlyItKnowsOfAMessage`, `TestHostMayRetireOnceItsGapsHaveReachedTheReceiversHost` and `TestBusyOrDeadHostCanRetire`.

**Cost.** Two more kinds of record. Retiring a host that is down takes 4 s longer. A host cannot be retired while it has something for a host that is down, unless it is revoked, or that receiver is moved or retired.

**What went wrong on the way.** Silence meant a lost host, and it had two other causes. A host passed over a second inquiry that came too soon, and now answers each (`TestNoneOfManyInquiriesAtOnceTakesTheHostForLost`).
And the publishing host could be the one that was cut off, so it must now reach most hosts (`TestHostThatIsCutOffRetiresNoSilentHost`). Inboxes were not asked about at first: [PE1](PE1-message-lost-in-two-retirements.md).

**Not built.** A refusal for every host that gives no answer. Most such hosts are dead, and revoking one saves no message. That case is in [FM3](FM3-queued-message-vanishes.md), with `manifest install`, which cannot ask.
