# Commands that could still come late or twice

**Problem.** The manual listed ways in which a command came late or twice, some with no alarm. Each was tried, and either closed or shown to be beyond a gateway's sight.

## Closed

| Case | What happened | Options | Chosen |
| --- | --- | --- | --- |
| The broker stalls between the probe and the command | mosquitto 2.0.11 woke, read the command from the reset socket, and delivered it: 3 of 3 | QoS 2; a ping just ahead of the command | The ping. The woken broker must answer it first, finds the reset, and drops the connection: 0 of 10. QoS 2 was not built. It would lose the answer that nobody subscribes, so a command after each restart of the broker would vanish. |
| A tunnel holds a command, and the gateway connects again | It arrived after the newer one: 3 of 3 | A random client id; a lasting one | A lasting one, so the broker ends the old connection before it takes the new: 0 of 10. |
| The broker is slow, but answers within the timeout | By reading: it counts the command's life from up to 2 s later | | The timeout is taken off the life. |
| A pulse coil | Three pulses | Never repeat without `confirm`; repeat only what had no answer, or an exception | The second. The first would lose an order to each cut link. |
| Two gateways on one machine, with one authority | By reading: each wrote every order | Refuse the second; a claim for each order; a standby | A standby. A refusal would cost its vote too, and a claim for each order lets an older one follow a newer. |
| A host name and its address | By reading: `check` passed a heartbeat on a breaker | Look up at the start; compare at each write | Both. The first lets `check` refuse, and the second covers a name that is found later. |
| A state file from a backup | Orders in force came again, unmarked, and could close a breaker that had tripped | Doubt all orders from before each start; keep the inode's number; keep the time of the last change | The last, in a stamp. The first would hold back an order after every restart, and `cp` keeps the inode. |
| A slow clock | By reading: an order waited for its date, and was then carried out, however long ago it had expired | Refuse what is dated ahead; count its length from first sight | The second, by the monotonic clock. The first would stop all orders at a few seconds of error. |

**Wrong guesses.** A pulse was first spared only if the device had accepted it. pymodbus answers a write with what the coil holds afterwards, which matched no command, and it got three pulses.
A backup from before the first order went unnoticed, since there was no file to stamp. The gateway now writes it at the start.

**Whose word.** "Restored" rests on the file system's dates. If they change by themselves, an order is held back with an alarm, and none is repeated.

## What no gateway can do

In each pair the gateway sees the same bytes at the same times, so it must act alike in both.

| One case | The other | So |
| --- | --- | --- |
| A broker hands a command on at once | It checks the expiry, pauses, and then writes. Or the device's link holds the bytes | Only the device can refuse it, by the expiry in the payload. The order is `missed` or `unconfirmed` until the read-back shows it, and a late one is logged. |
| A write to a lasting coil is lost, and it reads 0 | A pulse has acted, its answer is lost, and it reads 0 | The first needs a repeat, so the second gets one, with an alarm. `confirm` tells them apart. |
| The gateway is the only writer | One on another machine writes the same value just after it | Modbus has no sessions, and no count of writes. Addresses cannot be compared through the mesh, since substations use the same private ones. Only the device can refuse a second writer. |
| Two addresses are two devices | They are two ports of one | The same. A different value shows as `mismatched`. |
| The program was down when an order was saved | It carried the order out, and the whole disk went back to a snapshot | The first must get its order. The gateway reads first, which spares all but an output that has changed back or cannot be read. A host is no witness: it may lie, or share the disk. |
| An order has just been saved | It was saved while the program was down, and the clock is slow by that much | Only a true clock shows it. |
| A meter reads a steady value | It is frozen, or an undated value is being replayed at its pace | It is one vote, and is outvoted. |
