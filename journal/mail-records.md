# A record that does not parse

**Problem.** A channel is a stream of length-prefixed records. When a bug overwrote a few bytes (see [searches](searches.md)), the receiver lost its place and never found it
again: streams stopped until a host restarted. Sealing rules out damage on the way, so only a bug or bad memory can cause this. But it should cost a hiccup.

| Option | Why not |
| --- | --- |
| Skip the bad record, as the mailbox did | It may have been a run, and the next run's number then reads as a gap. A bad length has no end to skip to |
| A checksum on each record, and a search for the next good one | Costs every record, and still loses the bad one |
| Restart the host | One peer could keep it restarting |
| **Start the channel again under a new epoch** (eeec4a2) | Chosen. Both mailboxes already send everything again after a restart and drop repeats, so it needs no new recovery |

Three details came from asking how it could still wedge:

- A length that is too large but legal raises no error: the receiver waits for a megabyte that a quiet flow never sends. So each segment says whether it may end within a record.
- The news of an epoch must be repeated until it arrives, even if neither host has anything to send. An empty record carries it.
- An epoch makes the other host resend its outbox, so each side starts or follows at most one a second, after three.

`garble_test.go` puts five kinds of garbage into streams under load and loss. On the old code the three bad lengths wedged the channel or lost messages. Damage that still parses is not noticed.
