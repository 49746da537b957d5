# What no host can know about a message

**Problem.** The manual listed cases in which a message came late, a receipt was in doubt, or a loss left no gap. Each is either a fault or impossible to avoid. We went through them all.

## A wrong clock at a restart

A stored deadline went by the host's own wall clock, and the receiver's judged what a sender restored. One wrong clock was enough to deliver a message ten minutes late, or to end one with ten minutes to live.

| Option | Result |
| --- | --- |
| Store the deadline on the other host's running clock | Not built. It says nothing if that host has restarted too, or is away |
| The kernel's time since boot | Not built. It does not outlive a loss of power, which is when clocks go wrong |
| The error that `watch` works out | Not built. It is measured against the own wall clock, and so is wrong for 4 s after each jump |
| The middle clock of the host and its neighbours, kept against the running clock | Chosen. Greetings and heartbeats already carry the readings, and the receiver's judgement and its flag could go |

With an even split the host stores both middle clocks, and compares that of its own half with its own half's. Pairing them by order, as we first did, let two clocks that changed places make a message late. So two clocks that merely differ end nothing, and a jump of either makes nothing late.
The rule rests on half of the clocks that a host hears. A lying neighbour that is the only one can end its waiting messages at a restart, which it could have dropped anyway.

A copy that the sender sends again replaces the date. We first let a gap do that too. But for a row that it has lost, a sender gives only a bound, and seed 1100140768 delivered 1.6 s late.

A restarted host first read the clocks only when it next looked at a message, up to 100 ms after it knew the time. In seed 1200138650 they all stepped back in between. It now dates everything at once.

**Impossible: a host that hears no neighbour.** Take a host that is cut off, stores a message, is down for ten minutes, and starts with its clock ten minutes back. Take another that was down for no time.
Their disks, clocks and inputs are the same. Delivering is late for the first, and not delivering loses a saved message at a plain restart of the second. The same holds for a host whose clock was ahead
while it took the message and heard nobody, for an even split, and for a mesh whose clocks all go back together.

## More gaps than a cursor lists

The receiver always got every gap. But the host told the sender of each confirm as it passed its own runs, before it had looked at the agent's gaps. With an old disk and over 8 gaps, that called a message
`consumed` which the agent had never had. A run now counts as consumed against the agent's gaps only if this life of the host was the first to hand it over.

**Impossible: an exact receipt from a bounded cursor.** After the loss of the receiver's disk, the cursor is the only record of the confirms that the sender has not heard of. For n messages there are 2ⁿ patterns, so any bounded cursor gives two of them the same
value. For a message in which they differ, "may have arrived" is the only true answer. Holding deliveries back until the sender has heard would bound n, but would let messages expire at a host whose agent is waiting for them.

## A receiver with no cursor skips what it has had

In seed 1100141040 an old disk gave such a receiver messages 1 to 4 again, marked. The sender's word then came that all up to 12 were consumed, and 13 followed. The simulator called that a hole.
No host still held 5 to 12, and a gap for them would have been false. The check now lets that one agent skip forward, but only over numbers that it has been given before.

## A disk that is newer than the manifests

In seed 1200184575 a receiver's host started with the manifest that revoked a sender, and a message under the key that readmitted it. It made a gap of the message, which the sender still held.
A key that no manifest names shows only that the host is behind, so the message is now asked for again.

## A sender that loses its disk

**Impossible: a gap for a message that was only `queued`.** A host that is cut off takes a message, its agent goes away, and the disk or `store.wal` is deleted. Every disk and process is then as if the message had never been sent, so a gap in one history is a false gap in the other.
Nobody has been told `acknowledged`. The host reports the lost file, the library and `qmesh send` send again until `consumed`, and the next message of the session brings the gap.

The gap for a message from a restored backup comes late for the same reason: until the restore, nothing that was left knew of it. A repeat to a receiver with no cursor is argued in
[waiting-messages-at-rotation-and-restore.md](waiting-messages-at-rotation-and-restore.md).
