# One order for a pair, and no message past its expiry

**Problem.** Checks of 703455c got "close" before "open" after a restore under a new key, a repeat to an agent that had kept its cursor, a message
ten minutes past its expiry, a gap behind a later message, and a wait of half a message's life after a plain restart.

## Order

The inbox held a message's place only while it held the message. Gaps and withdrawn messages were three numbers beside each stream, with no place
among the other sessions. Now a run that is let go stays in its pair's queue as a blank, and the sender sends a gap wherever it passes a run over.

| Option | Result |
| --- | --- |
| Keep the run's serial in the pair's mark, on disk and in the cursor | Not built. An agent may confirm one session ahead of another, and the mark would then make a gap of a sound message. With gaps in place it is not needed: what was passed over has been announced before anything later |
| Compare incarnation numbers across keys | Not built. One clock that was ahead, or one thief, would put the old key above the new for good |
| A field for the key in the cursor | Not built. Programs that copy `life` from their deliveries would have lost the guard |
| The key's era in the high bits of `life` | Chosen. Old cursors and rows read as era 0 |
| A later message makes a gap of a missing one at once | Not built. Two sessions that both send again after a lost disk race, and the slower would lose all that it had |
| Later messages wait, for 10 s or half of their time | Chosen. It also replaced the comparing of copies under two keys: a host asks for what it lacks |

A host that restarts within its process, to get above a number that its disk forgot, takes over the runs of the incarnation that it replaces. It read that one's
number from the disk. We took that for safe until a test gave it a slow, old disk: it took over the backup's runs, and "open" followed "close" in 5 of 8 seeds. The number now goes over in memory.

Three of the first 14,000 schedules after that had one cause. A cursor confirmed a copy that had been sent again, and the host took that copy's life for the agent's.

**What cannot be had.** A message that no host has kept in its place, and that its agent sends again, follows whatever was sent meanwhile. A stale copy on the receiver's disk may show that it
is older. Making a gap of it on that evidence would also lose messages that their sender has safely taken anew, so the sender's word decides. The manual has agents send again before anything new.

## The cursor

Finished sessions used to leave a crowded cursor early. Now they stay for as long as a repeat can come, and the sender's host refuses new ones. The price is
9,216 sessions a day for a pair that promises nothing, where it was about 45,000. A first limit of 4,096 refused a script that began one every 10 s. A higher one would not let
the cursor fit in a call as JSON. Having `qmesh send` keep a session would not help: its sessions count only until a minute after their expiry. Blocking at the receiver alone would stop the pair's other sessions too, so it warns at half of its room.
A sender's host with an empty disk cannot tell a repeat from a new session, so it asks the receiver's about each that it refuses.

## Expiry

A packet's own time proves nothing, since a relay can hold it. Its echo bounds it. The old rule believed the echo only up to 1 s, to spare a machine that had been
suspended. The loop now counts suspensions, so the bound is believed in full.

| For the first packet, which has nothing to echo | Result |
| --- | --- |
| Believe it if the wall clocks agree | Not built. A relay could hold it for as long as the sender's clock is ahead |
| Always ask first | Built. The first message of every channel took a second round trip, and a small one beside a bulk flow 579 ms, against a limit of 400 |
| Echo the other host's announcement, and ask only if that bound is loose by 1 s | Chosen. The second round trip is left after the sender's restart, and after some hours of silence |

Allowing for drift in every echo added microseconds to round trips. That was enough to turn one seed of the test with four flows, from a pass to 10.04 s against its limit of 10. Over 32 seeds
the worst delays were 2.5 to 9.4 s before, and 2.2 to 11.7 s with it: flows change paths in a herd either way. Drift now counts in whole milliseconds. The test with sixty flows
is as fragile, and fails on 15 of 24 seeds at 703455c.

What a restart does to a deadline is in [mail-limits.md](mail-limits.md).

## Repeats

Without a cursor, an old disk and the latest look the same, and waiting only made the repeat later. So the message is delivered and marked. It is marked if either host read it from a disk,
if it has gone to another incarnation or reader before, or if its sender says that it sends again. Marking every numbered message without `first_try` would need no word from
the sender, but would mark nearly all plain sends. That is done only within one host, where a single lost disk hides a repeat.

## Whose word

| Rule | Rests on | If that lies, or has an old disk |
| --- | --- | --- |
| A run of an earlier life becomes a gap | the sender's host, for the incarnation; the manifest, for the era | It loses only its own agents' messages, and only until its key is replaced |
| A cursor's life lets held runs go | the receiving agent | It loses its own messages. A copy from the disk is first asked for again |
| A gap ends a missing or restored run | the sender's host | It could have withheld the message anyway. A row that it has lost ends no copy |
| New sessions are refused | the receiver's host | It could have dropped them anyway, and the sender is told |
| A session is forgotten | the host's own running time | An old disk only keeps it longer |

## A program and its successor

A model-run check killed a sender while its host was slow for 0.3 s. In 3 or 4 of 60 restarts, a batch that was unread on the dead program's connection was taken after the new program's first.

Each `Send` and `Exchange` now first waits for its agent's connections that have hung up, which the kernel shows even behind unread bytes. After 1 s, what is left on them is not taken: it never had a receipt.
Refusing it at once would have been simpler, and would lose messages that version 4 delivers. `TestMessagesOfAProgramThatHasEndedComeAheadOfItsSuccessors` shows it. Two programs that are connected at once have no order.
