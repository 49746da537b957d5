# Waiting messages at a key rotation and after a restore

**Problem.** The outside check saw three messages become a gap 28 s early, just after their sender's host took a new key.
Under load, a receiver with no cursor once got a repeat from a restored disk.

**Rotation.** The receiver's host withdraws what an old key sent, and waits to get it again. The simulator showed three ways to give up too soon.
The record fits the first and the third, and does not tell them apart.

| Cause | Rule now |
| --- | --- |
| The restarted sender said "nothing unfinished" before its agent had sent again what was never written | That word makes no gap. Only an expiry or a later number does |
| A restart of the receiver's host cut the wait to 3 s | The wait lasts until the expiry |
| A reader held the messages, so the copies under the new key were dropped as repeats. When the reader went, the originals were withdrawn | An equal copy moves the held message to the new key |

We considered withdrawing nothing at a plain rotation. It is less code, but a suspected theft is a usual reason to rotate, and a thief's messages would then be delivered.

**Restore.** The host trusted its disk after 3 s without the sender's word. Any fixed time loses to a longer outage. Waiting until just before the expiry
leaves a receiver that polls almost no time. So the wait is half of the time left, and stays at 3 s where the agent's cursor guards the session.
The price: if the receiver's host restarts while the sender's is down, the first messages of a session are late, by 30 minutes for an expiry of an hour.

**An order missed at the same handover.** The actuator tried evidence that it could not yet judge again only through a listing of slots, and a listing
can wait on slots that are undecided. It also forgot the boundaries that it had learned from evidence whenever it fetched the manifests. It now keeps both.
The actuator's log was not recorded in that run, so this cause is inferred.
