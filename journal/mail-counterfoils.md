# Believing a host that a receiver has left

**The problem.** A receiver moves, and its sender's host then loses an acknowledged message with its disk. Only the old host knows of the message. Its gap came behind later messages ([TA2](bugs/TA2-receiver-moves-and-a-disk-is-lost.md)), or never ([TA9](bugs/TA9-receiver-moves-and-a-backup-is-restored.md)). The old host's bare word cannot count, since it may be stolen and could end a session that is in use.

| Evidence | Cost | Result |
| --- | --- | --- |
| The sender's host signs each run's numbers | a signature and 64 bytes a run | Not built. It would outlast a new key |
| It adds a keyed hash to each run | one SHA-256 and 8 bytes a run | Built. `TestSearchesAloneClearABacklog` failed, since the backlog grew by 4% |
| One keyed hash covers all that it has taken of the stream | nothing more for a backlog, but a busy flow still had one in each run | Built. `TestAMessageCostsLittle` measured 774 bytes against 770 |
| The same, but only once the run is on its sender's disk | about 10 bytes and one small row for each written batch | Built. A new key or a move of the sender made it void |
| A signature in place of that hash | one signature, about 70 bytes and one small row for each written batch | Chosen. In `TestAMessageCostsLittle` a busy message sends 734 bytes, and a lone one costs 37 signatures in the whole mesh |

Nobody but the sender's host has to be convinced, since its word on its own streams counts anyway. It takes the signature of any host that the sender has been on, under any of its keys that is not convicted. A false claim so needs both such a key and a former host of the receiver. The receiver's host stores the last counterfoil with the run, before it acknowledges.

**Order.** The new host asks the former ones as a pair's first run comes, and holds deliveries for up to 3 s. If the sender's host owns to a loss, they wait up to 10 s more for the agent's repeat. No message waits over half of its time.

**What failed.** Holding messages for a claim with no counterfoil kept one back for 13 s where both agents had moved, and would give that power to a stolen host. Asking only after the wait for the sender's former hosts added the two waits up.

**Kept.** A closed session still needs no counterfoil. Runs that version 5 stored have none.
