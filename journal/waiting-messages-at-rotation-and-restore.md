Replaced by [mail-order.md](mail-order.md): the rules for a rotation, the wait after a restore, and the serial.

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

## A repeat that cannot be ruled out

Take a receiver's host that starts with an acknowledged message on its disk, a sender's host that never answers again, and an agent with no place in that session. There are two histories:

1. The disk is the latest, and the agent has never seen the message.
2. The disk is a backup. After it was made, the agent consumed the message, and then lost or never kept its cursor.

Only the receiver's disk, the sender's host and the agent ever know of a confirm. Here the first is the same in both histories, and the other two say nothing. So whatever the host does, it does in both.
If it delivers, the second history has a repeat. If it never does, the first loses a message that was on two disks, through the loss of one. No rule keeps both promises.

| Way out | Why not |
| --- | --- |
| Never deliver without the sender's word | Every plain restart would then lose the waiting messages of a dead sender. That is far commoner than a restore, and is what `acknowledged` is for |
| Tell a third host of each confirm | It adds a sync on another host to every message, and the same two histories return when that host is out of reach too |
| Ask the neighbours for the last incarnation's number | It shows only backups from before the last start |

So the host waits for half of the message's life, and then delivers. The second history needs three things at once: an old disk, a sender out of reach for that long, and a lost cursor. The library and `qmesh listen` keep one.

## Later faults

| Seen | Cause | Rule now |
| --- | --- | --- |
| Simulator seeds 7252569 and 6141916 of d2200cd: no final receipt | The receiver's host started while the sender's was revoked. It had nobody to ask, and never asked after the readmission, so new messages waited for 6 hours | An open question belongs to its session, and goes again after each manifest and each new channel |
| By reading | A start made a gap of all messages that awaited a new key, if the pair had any other on the disk | It does so only for those that have expired by the wall clock. Others that come again are taken anew, in that order |
| Seeds 9616500 of 451e575 and 9705625 of 7e371ad, which that change uncovered: an acknowledged message with nobody told | An old disk under a new key had only some of the messages, and said that it had more to send. It was not asked again | Each status asks, while messages are missing |

Seed 452567014 of cefae09 broke order. A host passed over an expired message, restarted with its clock 0.9 s back, and sent it after later ones of other sessions. Runs now carry a serial.
The receiver does not keep that across its own restart, so the same with both hosts restarting at once is still open.

In seed 452581621 both ends lost their disks after a full cursor had dropped the session. No record of the confirm was left, and the promise covers one disk. Sessions now stay in the cursor until it is crowded.
