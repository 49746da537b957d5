# VB1: a restarted standby forgot that its writer had lowered an amount, and held back the next shed

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** On a topic with no read-back, the writer sent 60 and then 10. The standby was restarted, and later took over. The next sag's 30 was `held_back`. The fix of [UB4](UB4-standby-lowers-the-second-time.md) caused it.

**Cause.** The standby saved 60 as the most that might stand. The writer's word changed that to 10 only in the process.

**Fix.** A writer marks each accepted command in the machine's memory. If the last command that has left was accepted, any gateway on the machine takes the output to have that value, and saves it.
The mark that comes before a command would not do, since the device may refuse that: see [VG1](VG1-standby-believes-a-refused-amount.md).

**Test.** Its test went with the marks that gateways shared (now `TestStandbyGoesByTheReadBackAndNotByWhatWasOrdered`).

**Cost.** One more small file in `/dev/shm` for each output. A writer of an earlier release makes no such mark.
