Replaced in part by [mail-order.md](mail-order.md): the cursor, held packets, receivers with no cursor, and the order across restores.

# What a full table does to messages

**Problem.** Checks over plain JSON lost receipts, repeated a message and reordered two, with no fault or with one restored disk. The Go library hid all of it,
because it stops repeating at a message's expiry and keeps its own receipts. Our random schedules behaved like the library, and never filled a table.

| Table | What it did when full | Now |
| --- | --- | --- |
| A session's receipts (256 ranges) | Forgot the oldest. Ranges that ended out of order were never joined, so 400 messages took 400 | Joined. Kept for 24 h; at 4,096 it refuses |
| A pair's sessions at the sender (256) | Forgot receipts, which told the agent to send again | Kept for 24 h; refuses at its share of 32 MiB |
| Marks at the receiver (64) | Forgot a minute after expiry, though a repeat brings a new expiry. Also forgot gaps | Kept for 24 h, and while a gap is owed. Only the cursor forgets early |
| A cursor with no room | Passed over in silence | The call is refused |
| A cursor's unknown senders | Dropped | Kept, and applied when their manifest comes |
| Pairs waiting for room (4,096) | Their runs became gaps | Bounded by the manifest; only pairs that it does not allow are counted |
| Outbox and inbox | Shared by pair, with a floor that doubled the budget | Shared by pair and by owner, within 32 MiB |

## What cannot be had

**Repeats for ever.** Sessions are random 64-bit numbers. A host that has seen n of them and must tell each from a new one needs memory that grows with n. So it forgets
at some point, or refuses for ever. We chose a time that a sender can keep to, 24 h after expiry, and refusal until then. It is counted in running time, so that no clock can cut it short.
A filter of forgotten sessions was not built: it fills up too, and then refuses honest new ones. The library promises to stop at expiry, or a loop of `qmesh send` would fill the table in a quarter of an hour.

**"Never arrives".** A copy of the disk can send any message that was ever written, and the receiver's host may itself have an old disk. Asking that host would make a final receipt wait
without limit. So a host never says it.

**A receiver with no cursor.** An old disk and an intact one look the same. If the sender's host is down too, delivering may repeat and withholding may lose an acknowledged message.
We wait 3 s for its word, and then deliver. `qmesh listen` now keeps a cursor outside the host's folder.

**A clock that is ahead at a restart** looks the same as a long outage. Sending on would deliver stale commands after every real outage, so the messages are reported undeliverable.

**A relay that holds packets.** One-way delay cannot be told from a clock that stood still, as in a suspended machine. Echoes bound it, and we take off up to 1 s. Taking off more would lose messages after a resume.

## Order across restores

Each run carries the incarnation number that took it. The receiver makes a gap of a run that comes after a later life's in another session. Three cases shaped this:

- A host that starts empty with its clock behind has too low a number until its peers correct it. The next incarnation inherits its runs.
- With writes put off, a later life's mark could reach the disk before an earlier life's runs. So a change of life writes the pair's runs at once.
- The simulator found both agents on one host, where one disk takes the order with it. So the cursor carries the life too.

## Taking turns at an agent

4 MiB of unconfirmed one-byte messages is 200 s of work at 10,000 a second, so the window counts messages, for each sender. A reader that confirms only at the end must still get everything, so silence widens it.
Our first rule doubled what was outstanding after 2 s of silence. An agent that needs 4 s for a batch was then flooded again, since each batch doubled it. Now the width depends only on the length of the silence.
