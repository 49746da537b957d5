# Switching by position

**The problem.** A trial as a utility's engineer, with the manual's own file: a crew opened a feeder, another substation's agent proposed a restore, and the feeder closed. So did the dispatcher's restore, and the automatic one after a sag.
A full disk stopped every shed while health stayed green. The file described writes, so the gateway guessed what pulsed, what closed and which rows were one breaker. About 60 bugs in [bugs](bugs/README.md) had each added a rule to those guesses.

**The choice.** The file declares breakers and levels, and the position decides. `internal/gateway/switchgear` holds the rules, with no clock, disk or socket. A breaker is a level with two values, so one machine serves both.
This replaces [gateway-outputs](gateway-outputs.md), and the gateway's part of [late-and-repeated](late-and-repeated.md).

| Option | Verdict |
| --- | --- |
| A permit on top of the old gateway | Built first, in 60 lines. It ended the three wrong closes for rows with a `confirm` point, and none for coils. The old seeded tests' closes fell to 6 in 12 stories, so they had counted wrong closes as activity |
| A record of each switching in the mesh | Not built. A shed must not wait for it, so a missing record proves nothing, and a false one could stop a standby |
| A permit for any opening while a shed is in force | Rejected by reading: with a dead link, a crew's opening in those 30 s would earn one. The closer's own trip must have left. Only a standby goes by the order's arrival |
| An operator's restore waits for the shed's expiry too | Rejected: a shed for an hour would bar its own operator. A late standby's second trip is the safe direction, and pages |
| Gateways propose a restore only once the shed has expired | Rejected: it adds a round to the delay. They wait only as long as the restore would otherwise expire first |
| Keep a mark of each undeclared pulse, in memory or beside the state | Rejected. Each scheme that was thought through repeats a pulse after some pair of faults, such as a standby that sends it and dies. So such a row is held back for an event from before the start, and pages |
| A stamp that tells a copied state from the true one | Deleted. On btrfs a power cut passed for a restore. A permit now lapses by the boot clock, and with any restore from before the start |

**What it costs.** Gateways' restores come up to `valid_for` later. A boot, or 10 s without a position, leaves a shed breaker to an operator. No restore closes a breaker that has only a coil.
After a kill or a boot, an undeclared coil of an old file is not tripped for an event that had begun, where version 4 would have sent it. [GV1](bugs/GV1-old-row-of-unknown-direction-is-not-shed.md) brought a stamp back for that coil after a clean stop.

**Events.** A gateway's own meter no longer decides whether an order begins a new event. The proposer's id dates the last earlier event, so all gateways agree, and a frozen meter changes nothing.

**Wrong guesses.** The first core looked only at the earlier orders of an event. The seeded test gave two in reverse, and an undeclared pulse went twice.

**The seeded test** judges at the breaker: crews, protection, lockouts, two authorities, standbys here and elsewhere, converted files, kills, old and lost disks, full and slow disks, and steps of the clock.
It has two excuses, which it counts and bounds, and the manual states both.

| Run | Result |
| --- | --- |
| Version 4's gateway, on its own file with a contact, 40 stories | 25 fail: 22 close a breaker that no shed opened, and 3 obey an agent that is no operator |
| This one, 10,000 stories from seed 7949629 | none fails. 82,520 trips and 8,539 restores, and 30 more that were excused |
| The same, once a permit needed a recent reading, from seed 54378199 | none fails |
| The same with one excuse narrowed for [GW3](bugs/GW3-late-reading-earns-a-permit.md), 10,002 from seed 159381611 | none fails. 82,278 trips and 8,252 restores, and 28 more that were excused |
| `qmesh-lab grid`, with sheds that last 1 s | the breakers close 0.1 s after the restore's tally, and 25 s after it before |
| Each sync delayed by 3 s | the trip comes 0.8 s after the sag |

**Age.** The design had every order end by the boot clock, with its age from a voter. What was built is smaller: the voters' answers on the time also give their uptime, and the host says how far back its clock is known to have run.
Asking at every start was rejected, since all hosts would ask all voters after a blackout. It asks only while an order waits.

**The converter's first version** called any option a guessed close if another wrote something else. An earlier fault case showed that a gateway which only obeys then stopped shedding its stages. Nested rows, and votes on one side of the scale, now count as stages.
