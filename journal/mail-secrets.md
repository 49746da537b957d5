# Making consumed messages unreadable

**Problem.** 20 s after `consumed`, the payload lay in clear in `store.wal` at both ends. Free pages of bbolt keep it too. Less obviously, the host's log keeps the sealed packets
for an hour, and the key that opened them lay on the same disk.

| Option for the store | |
| --- | --- |
| Short-lived segments, compacted every few seconds | Not built. 32 MiB for an absent receiver would be rewritten each time, or one small run would pin a whole segment |
| A file of payloads, zeroed in place | Not built. It needs an allocator, and a second sync that is not atomic with the marks |
| **A key for each row, overwritten on deletion** | Rows stay in the one log. Keys are made and synced ahead, so most syncs are still one call, and erasing is one page every 2 s |

A key is overwritten only once its row's deletion is on disk. Otherwise a crash could leave a row that nothing opens, and no receipt in its place.
The first start on an older folder encrypts its rows, and zeroes the log and the free pages. Flash may keep old blocks where no program can reach them; disk encryption covers that.

For packets, a handshake in each channel would cost a round trip just when a path is hardest to find. Each incarnation already announces itself to all hosts, so its announcement now
carries an X25519 key that is never stored. That costs 32 bytes and no extra arithmetic for a channel. An intruder who reads a running host's memory still opens that incarnation's traffic.
