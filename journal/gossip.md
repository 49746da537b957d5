# One gossip, and who pays for audits

**Problem.** Proofs and announcements each had their own way to keep neighbours equal, with their own queues and timers. Neither limited
how often one item could change. So a removed leaf that signed a 32 kB statement from a higher incarnation five times a second
put 300 kB/s on every link of grid118, and at 2 Mbit/s no round was saved.

**Dropping what removed hosts say is only half.** The same statements are no offence, so a host that nobody has a proof against can send
them for ever. The rule that covers both is a rate for each item, whoever sends it: 256 bytes a second, and only the latest version waits.
On a link two hops away, over 300 s:

| Sender | 32 kB statements | Announcements |
| --- | --: | --: |
| unproved | 509 B/s | 496 B/s |
| removed | 151 B/s | 144 B/s |

The last row is what that link carries anyway, in audits and summaries. One allowance for each host, and not each item, would have been wrong: an honest
host's forgotten start is recalled by one statement of any size, and the announcement that answers it would then wait two minutes.

**Lists or buckets.** Proofs used a list of culprits, which is exact but has a largest size. Announcements used 64 hashed buckets, since 800 of them
cross each link that flaps. Buckets serve both. A starting host can no longer tell that it holds all that a neighbour does, if it holds more in the
same bucket, and then waits its full second. The sums are salted, because colluders choose their keys and could otherwise make two cancel.

Items now travel one to a packet. They still share frames, and the code that packed them is gone.

## Twin alarms by slot

Two ballots "at one instant" was chosen so that an opener could compare across authorities. It rests on the clock: a host that restarts 30 s behind
is kept out of the slots that it voted in by its disk, but not out of another authority's unused slot of the same time. Only one slot of one authority
is safe. Old alarms still verify, and say so.

The same rule on motions reports an opener that takes a new incarnation for each. That made a promise that openers had not been keeping: they sent
the motion after 25 ms whether or not it was on disk. They now wait, unless the last round's lease covers the slot, which it does from the second round on.
Dating a host's start by its present clock as well was tried (117fa0b), and was wrong. A clock that jumps ahead then makes every true slot look as if it began
before the start, so the host needs a quorum besides itself to close it. That left 5 of 20,000 schedules with a slot overdue for good.

"Repeats" could not mean two alarms, since one clone can raise two that share an incarnation. It means two with none in common.

## Log fetches

A 17-byte fetch got 128 KiB, along any path that the asker wrote, in any origin's name.

| Option | Why not |
| --- | --- |
| Sign it, and limit each asker | One host can still have all 800 send to it at their full rate, at their expense |
| Answer by the server's own path | The same, on shorter paths |
| Pad the fetch to a quarter of the page, as QUIC does against reflection | Chosen. It needs no table and no signature, and costs an audit 25% more bytes |

Challenges for whole blocks are frequent and small, so they are signed instead. A witness gets each block once, which also makes a replay worthless.

A throttle was kept on the connection, so a removed host could send a burst, reconnect and send another. The debt was already kept across connections.
A new connection is now refused until it is paid.
