# TA9: after its receiver had moved, a restore at the sender took an `acknowledged` message with no gap

State: fixed

**The fix.** The old host shows a counterfoil that only the sender's host can have made. That host then owns to the loss, whatever its disk says, and the gap comes ahead of later messages. See [mail-counterfoils](../mail-counterfoils.md), with its cost.
`TestGapBehindAMovedReceiverComesAheadOfLaterMessages` shows it, and `TestCounterfoilLetsAFormerHostEndOnlyWhatItCovers` guards the other side.

**After a new key, or a move of the sender.** The counterfoil was first a keyed hash, which both made void. It is now a signature, which the sender's present host checks against the manifests.
`TestCounterfoilOutlastsANewKeyAndAMoveOfTheSender` failed in both forms before. A message that version 5 stored gets its counterfoil when the two hosts next meet. That the message becomes a gap at all is [TA2](TA2-receiver-moves-and-a-disk-is-lost.md).

**In version 5.** The sender's next message has `after_start`, so the loss is not silent. See `TestLossBehindAMovedReceiverMarksTheNextMessage`. The rest of this page tells of version 4.

**Found by** a model-run test of the fix of [TA2](TA2-receiver-moves-and-a-disk-is-lost.md), on real processes. It is older than that fix.

**How it showed.** "hello" was consumed, and the sender's host was backed up. "open" was acknowledged, and its receiver was moved to a host that was down. The backup was restored, and neither "open" nor a gap came. Both were sent without a session.

**Cause.** The new host ignored the old one's word on any session that the sender's host knew. Otherwise a stolen former host could turn all future messages of a session in use into gaps.

**Fix.** A host never goes back to a session that it drew in an earlier life. It now says that such a session is closed, and the old host's word then counts.
It knows its own sessions by their first 16 bits, so no stored format changed. On real processes the receiver now gets "close" and the gap.

**Tests.** `TestMovedReceiverGetsAGapForASessionlessMessageThatARestoreTook`. `TestFormerHostEndsNoSessionThatMayBeInUse` guards the other side.

**Cost.** One more field in a word. A drawn session has 48 random bits, not 63. A former host can announce false gaps at the end of a closed session.
One in 65,536 of the sessions that agents draw has those first bits too. If its host restarts, a stolen former host of the receiver can end it.

**What is left.** A session that its agent numbers, if the agent does not keep the message until its final receipt, as with `qmesh send --until acknowledged` and several messages.
Also a session that 76b96604 or an earlier build drew. Its expected failure became `TestLossBehindAMovedReceiverMarksTheNextMessage`.

**Why the same rule cannot cover that.** Take a restored host whose agent has ended, with a former host that tells the truth. And take a restarted host whose agent is idle, with a former host that lies.
The sender's host and the receiver's have the same disks and inputs in both. The gap that is owed in the first makes the agent's next messages undeliverable in the second.
Only evidence could tell them apart: each run would carry a signature of its numbers, which the receiver's host stores. That was not built, since it changes every stored run and costs a signature for each.
