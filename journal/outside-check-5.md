# The outside checks of version 5

**Problem.** Version 5's known losses and wrong answers were believed fixed. That rested on tests by those who had written the fixes.

Models that wrote none of the code listed the promises, and recorded real hosts, gateways and breakers under faults. Their checks come from the manual.
They read code only to aim single cases, for the second readings, and for the dispatcher's steps before those had a page.
[The first check](#the-first-check) followed the fixes. Speed work then changed relaying, floods, messages, history and the host's loop, so [it was repeated](#during-the-speed-work) as that went on.

**Result.** [The last check](#the-last-check) had 24 runs of 3bcdd310, and 20 more after two further fixes. It found that a gap could lose its mark, which is fixed.
**One fault of safety stays open:** after a brief restart, a gateway closed a breaker that a crew had opened. `publish` also refused a sound rotation once.
None of the 44 lost a tally, lost a message unmarked, gave a slot two outcomes, quarantined an honest host, or missed a round that it was owed.

## Method

Each host and gateway has a machine of its own: an ext4 disk on a loop device, a boot id, an uptime and a wall clock. A power cut drops what was not synced, and no neighbour sees a connection close.
Runs that name no such fault have plain processes and folders instead. A disk can hang or fill, be emptied, or come back from a backup. A clock can be wrong by 1.5 s to 400 days, or say 1970. For that, the builds had an offset in Go's `time.Now`, and no other change.
The RTUs are the checker's own, in Modbus and DNP3. They lose commands and answers, most often just as a command arrives.

| Part | Load |
| --- | --- |
| `chaos`, `storm` | 25 hosts with intruders; 13 with archivers and very uneven flows |
| `crowd` | 68 voters on eight hubs and their chains. Blackouts with old and empty disks, relays that lose power in mid-round, and hubs that drop, smother and forge. Not in the first check |
| `churn` | 9 hosts, with a manifest every few seconds |
| `crush` | 20 authorities on one core |
| `post`, `ahead` | Messages in JSON; busy ones on the Go library, whose senders die |
| `field` | 7 gateways, 20 breakers, sags, an operator, and crews that switch and lock out |
| `rota` | Two dispatchers' rotating orders over 25 feeders, with sags, crews and stuck breakers |

## Promises

| Subject | What was checked | Parts |
| --- | --- | --- |
| Tallies | One outcome a slot, which verifies from the formats alone and says what agents said. None is lost or later called empty. Followers get each once | the first five |
| Quarantine | Only by a proof, never of an honest host, and everywhere in 5 s | `chaos` and `crowd`, and "never" in the first six |
| Time | A round is saved, failed or overdue within 1.5 s of its deadline. A joined quorum saves it in time. A message expires only with no clean path | the first six |
| Referees and dated ids | No id is saved twice, over old and empty disks. None opens before its date | `storm`, `churn`, `crush` |
| Clearances | No tally leaves with a host that is readmitted | `churn` |
| Overload | A refused round never opens, and every authority saves again | `crush` |
| Messages | Authentic, once, and in order across sessions. One true final receipt. `queued` outlasts lost power. A loss with no gap has `after_start`. A repeat, or a gap for what was consumed, has `may_repeat` | all but `crush`, `field` and `rota` |
| Closes | Only with an order in force, that is newer than any shed and than the start. Only with a permit, no lockout and no hold. Never twice, or by a standby | `field`, `rota` |
| Trips | Only with a shed in force. Within 3 s where nothing has failed | `field`, `rota` |
| Orders | No exempt feeder, no passing of the limit, no close in a sag, no feeder forgotten, no return of a replaced order. True positions and MW | `rota` |
| Switches of releases | All of the above through a switch, and all hosts end on the signed release | `churn`, `rota`, single cases |
| Stages, hand-back, approvals, replaced credentials | As their pages say | single cases |

**Can the checks fail?** Wrong things were planted in kept records, and every check of a record then failed, but for two on counting a proved host.
No fault was planted for the checks that only `chaos` reaches, or that a run makes live, such as that all hosts end on one release.

## The last check

All parts ran side by side on 32 cores, with the disks in memory. Each seed was judged once. "Busy" includes other work at idle priority.
A *rough* run has up to three times the faults, and `churn` now also swaps almost all voters.

| Build | Part | Seed | Also had | Faults | Tallies | Messages | Commands | Busy | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3bcdd310 | `crowd` | 1200001 | power | 18 | 112 | 1,919 |  | 83% | held |
| 3bcdd310 | `rota` | 1200003 | disks, clocks, rough | 122 | 60 |  | 57 | 84% | held |
| 3bcdd310 | `rota` | 1200004 | disks, switches | 53 | 86 |  | 114 | 84% | the checker's stuck breaker |
| 3bcdd310 | `field` | 1200005 | disks, clocks | 106 | 64 |  | 225 | 84% | held |
| 3bcdd310 | `field` | 1200006 | disks, rough | 182 | 37 |  | 166 | 84% | held |
| 3bcdd310 | `chaos` | 1200007 |  | 43 | 230 | 44,069 |  | 82% | held |
| 3bcdd310 | `churn` | 1200008 |  | 102 | 218 | 32,766 |  | 83% | held |
| 3bcdd310 | `chaos` | 1200009 |  | 43 | 231 | 44,193 |  | 82% | held |
| 3bcdd310 | `churn` | 1200010 |  | 79 | 217 | 34,479 |  | 84% | held |
| 3bcdd310 | `chaos` | 1200011 |  | 42 | 221 | 43,233 |  | 82% | held |
| 3bcdd310 | `churn` | 1200012 | disks | 84 | 192 | 31,682 |  | 84% | held |
| 3bcdd310 | `chaos` | 1200013 | rough | 138 | 259 | 46,756 |  | 83% | held |
| 3bcdd310 | `churn` | 1200014 | disks, clocks | 99 | 205 | 32,431 |  | 84% | held |
| 3bcdd310 | `chaos` | 1200015 | power | 44 | 236 | 46,103 |  | 83% | held |
| 3bcdd310 | `churn` | 1200016 | disks, switches | 95 | 191 | 32,096 |  | 84% | held |
| 3bcdd310 | `storm` | 1200017 | disks, clocks | 73 | 227 | 257,821 |  | 84% | held |
| 3bcdd310 | `crush` | 1200018 | disks | 14 | 1,513 |  |  | 83% | held |
| 3bcdd310 | `ahead` | 1200019 | disks, clocks | 54 |  | 110,709 |  | 84% | held |
| 3bcdd310 | `ahead` | 1200020 | disks, new keys, rough | 76 |  | 115,929 |  | 84% | held |
| 3bcdd310 | `post` | 1200021 |  | 102 |  | 15,582 |  | 83% | held |
| 3bcdd310 | `post` | 1200022 | disks | 103 |  | 15,747 |  | 83% | unmarked gap |
| 3bcdd310 | `post` | 1200023 | disks, clocks | 91 |  | 22,030 |  | 83% | held |
| 3bcdd310 | `post` | 1200024 | disks, clocks, rough | 188 |  | 17,567 |  | 84% | unmarked gap |
| 3bcdd310 | `post` | 1200025 | disks, new keys | 103 |  | 19,191 |  | 85% | held |
| | | | 24 runs | 2,054 | 4,299 | 964,303 | 562 | | |

**The unmarked gap.** Both hosts got old disks, so a receiver with no cursor was given a gap for messages that it had consumed. That gap had `may_repeat`, as it must.
The receiver asked again before it confirmed, and got the same gap with no mark. A single case shows it: [ZM5](bugs/ZM5-gap-loses-its-mark.md).

**The stuck breaker** was the checker's mistake. It expected a breaker that it had jammed to open. The trip came within 0.1 s, and was repeated. The mended check asks for that trip, and still fails on the late trips below.

Of 30 single cases, 28 were right. One is the listed [KS4](bugs/KS4-restored-key-file.md). The other read receipts before they had come: of eight runs made to trace it, one failed alike, and was right 4 s later. It now waits for each.
The case for GW5 was also right on a build without that fix, so it shows nothing.

Of 33 probes, which are small meshes written for earlier releases, 30 held. Two met the limits of four voters, as below. The third, `amounts`, failed twice:

- It expects an amount to be no lower than the lowest honest vote, which version 5 does not promise. Four of nine abstained, and the tally followed the rule.
- One round was inconclusive, with three silent agents. They share a process with slow checks of signatures, but the cause was not traced.

### After its fixes

16a79138 has the fix of ZM5, whose case is now right, and one for a new disk's wait for proofs. Eight single cases were run, and were right. `storm`, `crush`, the probes and the other cases were not repeated.

| Build | Part | Seed | Also had | Faults | Tallies | Messages | Commands | Busy | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16a79138 | `churn` | 1210001 |  | 104 | 199 | 33,210 |  | 83% | held |
| 16a79138 | `churn` | 1210002 |  | 96 | 197 | 33,259 |  | 83% | held |
| 16a79138 | `churn` | 1210003 | disks | 92 | 207 | 32,362 |  | 83% | held |
| 16a79138 | `churn` | 1210004 | disks, clocks | 112 | 218 | 33,869 |  | 83% | held |
| 16a79138 | `churn` | 1210005 | disks, switches | 89 | 188 | 31,280 |  | 83% | held |
| 16a79138 | `crowd` | 1210006 | power | 18 | 110 | 1,886 |  | 78% | held |
| 16a79138 | `chaos` | 1210007 |  | 43 | 240 | 46,855 |  | 79% | held |
| 16a79138 | `chaos` | 1210008 |  | 43 | 231 | 45,047 |  | 78% | held |
| 16a79138 | `chaos` | 1210009 |  | 43 | 233 | 45,112 |  | 78% | held |
| 16a79138 | `chaos` | 1210010 | rough | 126 | 218 | 44,944 |  | 78% | held |
| 16a79138 | `chaos` | 1210011 | power | 44 | 269 | 52,677 |  | 81% | a refused rotation |
| 16a79138 | `ahead` | 1210012 | disks, clocks | 45 |  | 119,499 |  | 83% | held |
| 16a79138 | `ahead` | 1210013 | disks, new keys, rough | 73 |  | 108,300 |  | 82% | held |
| 16a79138 | `post` | 1210014 |  | 115 |  | 11,042 |  | 81% | held |
| 16a79138 | `post` | 1210015 | disks | 90 |  | 17,579 |  | 80% | held |
| 16a79138 | `post` | 1210016 | disks, clocks | 97 |  | 17,531 |  | 80% | held |
| 16a79138 | `post` | 1210017 | disks, clocks, rough | 182 |  | 14,186 |  | 81% | held |
| 16a79138 | `post` | 1210018 | disks, new keys | 113 |  | 21,388 |  | 81% | held |
| 16a79138 | `field` | 1210020 | disks, clocks | 54 | 36 |  | 136 | 78% | held |
| 16a79138 | `rota` | 1210021 | disks, clocks, switches | 33 | 49 |  | 94 | 78% | close after a crew |
| | | | 20 runs | 1,612 | 2,395 | 710,026 | 230 | | |

**The close.** A crew closed a shed breaker and opened it again, without setting its lockout, while the gateway was away for 5 s. The permit outlasted that, and the rotation closed the breaker.
The manual states this limit. But the breaker had an operations counter, which showed the switching, so it could have been avoided: [GW6](bugs/GW6-restart-ignores-the-counter.md), which has since been fixed for breakers with a counter.

**The refusal** came when two keys were rotated just after one of those hosts had been killed. `publish` had too few answers, and took the manifest when asked again. It had happened once before, below, and is not traced.

## During the speed work

### The manual, to a reader who had not seen the code

From the pages alone, the reader gave, lowered and ended a dispatcher's order on the practice grid. On five hosts of its own it switched releases and went back, recovered a host from a backup made before the switch, and reported an incident from a host and from an archive.
Each job worked, and one showed the first breach below. It had to guess in eight places, such as what `closing` means, and found `QMESH_RELEASES` only in `--help`. It tried neither Ansible nor systemd.

### Breaches

| Kind | What happened | Build | State |
| --- | --- | --- | --- |
| Wrong switching | An order was lowered, with a group or a rotation. 36 MW came back within 6 s, where the plan said 10 MW a stage. Nothing had failed | b43ef726 | fixed by 9f922e72; both cases right at a3aa4ff6 |
| Vague receipt | After three old disks, 18 confirmed messages with an hour to live ended "undeliverable, may have arrived". Four tries to reduce it on real hosts failed | cc018426 | fixed: [ZM2](bugs/ZM2-status-crosses-repeats.md) |
| Late trip | One of five voters was cut off, and another restarted in a round that failed. Two later steps tripped up to 7 s late. A step's trip waits for word on every slot of its order, which fits | b43ef726 | as [specified](../spec/dispatch.md); the check keeps its 3 s |
| Refusal | `publish` refused a rotation for want of an answer from a host that ran and had two live links. The cores were full | b43ef726 | not traced: [KH11](bugs/KH11-seen-once-and-never-traced.md) |
| No outcome | Seven slots of four voters stayed overdue. One voter had been rebuilt, and others restarted | 0ac2b51f | listed: [KH4](bugs/KH4-open-slot-stops-pruning.md) |
| Late | In five runs, messages with 4 or 10 s to live expired on clean paths. Three rounds were late or failed, and agents heard of others up to 5 s after the deadline | all | listed: [KH9](bugs/KH9-collapse-with-too-little-cpu.md) |

Those five runs were short of CPU: the agents' own loop was 0.3 to 0.7 s late at p99.9. The median message then took 1 to 2 s while a motion took 0.1 s. With CPU to spare both take about 0.1 s or less.
The random runs missed a wrong close that a seeded test then found, [GW5](bugs/GW5-old-state-revives-a-permit.md), so it got a single case.

### Runs

Three shared cores. Each seed was judged once.

| Build | Part | Seed | Also had | Faults | Tallies | Messages | Commands | Busy | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b43ef726 | `churn` | 1100001 | disks, clocks | 95 | 193 | 29,419 |  | 83% | held |
| b43ef726 | `post` | 1100002 | disks, clocks | 103 |  | 12,212 |  | 84% | held |
| b43ef726 | `rota` | 1100003 | disks, switches | 44 | 71 |  | 98 | 83% | late trips |
| b43ef726 | `field` | 1100004 | disks, clocks | 83 | 44 |  | 196 | 82% | held |
| b43ef726 | `chaos` | 1100005 | power |  |  |  |  | 90% | a refused rotation ended the run unjudged |
| b43ef726 | `crowd` | 1100006 | power | 18 | 134 | 1,749 |  | 80% | late words, rounds and messages |
| b43ef726 | `ahead` | 1100007 | disks, new keys, rough | 69 |  | 112,526 |  | 83% | held |
| b43ef726 | `churn` | 1100008 | disks, switches | 82 | 195 | 30,485 |  | 81% | held |
| b43ef726 | `storm` | 1100009 | disks, clocks | 53 | 158 | 174,435 |  | 75% | held |
| b43ef726 | `crush` | 1100010 | disks | 14 | 1,092 |  |  | 78% | held |
| a3aa4ff6 | `chaos` | 1110001 | power | 44 | 272 | 38,939 |  | 79% | late messages |
| a3aa4ff6 | `crowd` | 1120011 | power |  |  |  |  | 64% | late words and a message; the checker crashed, and judged the kept record once mended |
| cc018426 | `churn` | 1130001 |  | 78 | 188 | 30,428 |  | 79% | held |
| cc018426 | `rota` | 1130002 | disks, clocks, rough | 110 | 59 |  | 60 | 78% | held |
| cc018426 | `field` | 1130003 | disks, rough | 172 | 37 |  | 127 | 79% | held |
| cc018426 | `post` | 1130004 | disks, new keys | 91 |  | 18,420 |  | 76% | vague receipts |
| cc018426 | `chaos` | 1130008 | rough | 141 | 296 | 45,359 |  | 91% | a late round, and messages |
| cc018426 | `churn` | 1130009 | disks | 101 | 196 | 29,312 |  | 79% | held |
| cc018426 | `post` | 1130010 | disks, clocks, rough | 171 |  | 18,855 |  | 80% | held |
| 0ac2b51f | `post` | 1140001 | disks, rough | 159 |  | 14,856 |  | 91% | held |
| 0ac2b51f | `post` | 1140002 |  | 101 |  | 23,166 |  | 90% | held |
| 0ac2b51f | `churn` | 1140003 | disks, clocks, switches, rough | 116 | 129 | 27,264 |  | 87% | stranded slots; a fast clock's right answers |
| 0ac2b51f | `ahead` | 1140004 | disks, clocks | 57 |  | 108,673 |  | 88% | held |
| 0ac2b51f | `crowd` | 1140006 | power | 18 | 134 | 2,095 |  | 74% | late words and messages |
| 0ac2b51f | `rota` | 1140007 | disks, clocks, switches | 46 | 51 |  | 65 | 80% | held |
| 0ac2b51f | `field` | 1140008 | disks, clocks, rough | 145 | 34 |  | 149 | 74% | held |
| 0ac2b51f | `chaos` | 1140009 |  | 43 | 230 | 45,010 |  | 55% | held |
| 0ac2b51f | `post` | 1140010 | rough | 193 |  | 17,347 |  | 74% | held |
| e650f1db | `post` | 1150002 | disks, new keys, rough | 145 |  | 10,643 |  | 67% | held |
| e650f1db | `churn` | 1150003 | disks, clocks | 55 | 156 | 24,358 |  | 63% | held |
| e650f1db | `churn` | 1150004 | disks, clocks | 71 | 138 | 20,845 |  | 63% | held |
| | | | 31 runs | 2,618 | 3,807 | 836,396 | 695 | | |

The first check's 26 single cases were right at a3aa4ff6, but for the listed one of KS4. Of 34 probes, 28 held at cc018426:

| Probe | Why not |
| --- | --- |
| `restart-one-down`, `overdue-for-good` | The listed limits of four voters: [RS1](bugs/RS1-restart-in-a-handover-beside-a-dead-voter.md) and KH4. The second first needed `--readmit` |
| `readmitted-sender` | It lacked `--readmit`, and held with that |
| `archiver-away` | It cannot be set up, since voters no longer prune while an archiver is away |
| `amounts` | One of 33 rounds was inconclusive, with every agent silent. That was not traced |
| `full-disk` | Only 25 of 40 large messages came within its 10 s, and it waited no longer. In five runs made to trace that, all came |

**Changes to the checker.** Three checks took a host with a wrong clock to be wrong when it spoke by that clock. They now go by the offset that the run gave it, and still fail on planted faults.
It verifies proofs of forged bundles, but not whether a waybill excuses one. It publishes with `--anyway`, so that handovers still queue. A refused `publish` fails the run, but no longer ends it.
After two runs `crowd` was made to fetch its credentials before the load, since that had starved its first rounds.

## The first check

### Breaches

| Kind | What happened | Build | State |
| --- | --- | --- | --- |
| Wrong close | A gateway was paused, or its RTU silent, just after a trip. A crew opened the breaker 5 to 7 s later. That earned a permit, and the restore closed it | 4c93eb2b | fixed; right at dfb577ec |
| Wrong switching | An order had lapsed, and SCADA had taken over as the manual says. The quorum returned, and the rotation resumed | 1b4623d7 | fixed; right at 117ae1af |
| Wrong order | A sender was restarted on a slow host. The dead process's last batch came after the new one's first, in 3 or 4 of 60 restarts | 4c93eb2b | fixed; right at 5067cb6f |
| Quarantine ended | An honest host behind a culprit that dropped proofs published that culprit's rotation | 4c93eb2b | fixed; right at dfb577ec |
| Wrong answer | A centre that was cut off said "ordered 0 MW, off 0 MW", with status 0, while 22 MW were off | 00273f84 | fixed; right at 1b4623d7 |
| Rights | An approval of 6 MW let one dispatcher shed 54 | 1b4623d7 | fixed; right at dfb577ec |
| Rights | After a restore, a replaced credential read hosts and results during the wait | 4c93eb2b | fixed; right at dfb577ec |
| Rights | A folder that was moved aside and back revived all credentials | 4c93eb2b | listed: [KS4](bugs/KS4-restored-key-file.md) |
| Missed trips | A gateway with an empty record of orders exited at every start | dfb577ec | fixed; right at 117ae1af |
| Crossed order | A restore was answered as saved, and the other centre's step of the replaced order was saved after it. The restore was back 1.7 s later. That step opened nothing, though one could | 117ae1af | fixed since: [DP1](bugs/DP1-step-crosses-a-restore.md) |
| Exit | A paused gateway ended by SIGHUP, just as the shell that had begun its run ended. The sender was not traced. Compare [KH11](bugs/KH11-seen-once-and-never-traced.md) | 117ae1af | listed; seen once |
| No outcome | Five slots of four voters were stranded, after a rebuilt host and blackouts | 117ae1af | listed: [KH4](bugs/KH4-open-slot-stops-pruning.md) |
| False gap | After two restores, a gap for a consumed message had no mark | 4c93eb2b | fixed; right at 1b4623d7 |
| Stop | A centre's clock was slow for 3 s, which ended the rotation for good | 00273f84 | fixed; right at 1b4623d7 |
| Stop | A disk that hung at a switch stopped its host's relaying, and the release was blamed | 46d9b818 | fixed; right at dfb577ec |

Random runs found seven of these, and single cases the rest. No run lost a tally, saved an id twice, or quarantined an honest host.
A host whose new build is killed twelve times in 48 s stays on the old one, and is named. The manual says so.

### Runs

Four shared cores, 46 to 97% busy. Each seed was judged once. Faults are kills, pauses and cuts, with the disks' and clocks' faults among them.

| Build | Part | Seed | Hosts also had | Faults | Tallies | Messages | Commands | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4c93eb2b | `chaos` | 910001 |  | 43 | 223 | 43,412 |  | held |
| 4c93eb2b | `churn` | 910002 |  | 91 | 96 | 20,911 |  | held |
| 4c93eb2b | `field` | 920001 | disks | 62 | 30 |  | 176 | held |
| 4c93eb2b | `post` | 920002 | disks | 67 |  | 12,499 |  | false gap |
| 4c93eb2b | `field` | 920011 | disks, clocks | 95 | 55 |  | 267 | held |
| 4c93eb2b | `field` | 920012 | disks | 166 | 58 |  | 225 | wrong close |
| 4c93eb2b | `field` | 920013 | disks, clocks | 109 | 54 |  | 243 | wrong close |
| 4c93eb2b | `field` | 920014 | disks | 183 | 55 |  | 196 | held |
| 4c93eb2b | `post` | 920015 | disks, clocks | 58 |  | 20,770 |  | held |
| 4c93eb2b | `churn` | 920016 | disks | 73 | 175 | 28,478 |  | held |
| 00273f84 | `rota` | 930002 | disks | 50 | 66 |  | 83 | a permit outlasted 11 s unread; the checker's count |
| 00273f84 | `rota` | 930004 | disks | 114 | 56 |  | 65 | the checker's count |
| 00273f84 | `churn` | 940003 | disks, switches | 80 | 178 | 29,749 |  | held |
| 46d9b818 | `post` | 920021 | disks, clocks | 163 |  | 16,047 |  | held |
| 46d9b818 | `churn` | 920023 | disks, clocks | 121 | 97 | 29,558 |  | slow clocks' right answers |
| 46d9b818 | `field` | 920024 | disks, clocks | 136 | 57 |  | 216 | held |
| 46d9b818 | `storm` | 940005 | disks, clocks | 43 | 164 | 179,547 |  | held |
| 1b4623d7 | `rota` | 930006 | disks, clocks | 76 | 81 |  | 86 | held |
| 1b4623d7 | `churn` | 940007 | disks, switches | 153 | 126 | 30,048 |  | held |
| 1b4623d7 | `ahead` | 950001 | disks | 31 |  | 79,292 |  | wrong order |
| 1b4623d7 | `ahead` | 950002 | disks | 74 |  | 106,096 |  | wrong order |
| 1b4623d7 | `crush` | 960001 | disks | 6 | 1,256 |  |  | the checker's ids |
| dfb577ec | `field` | 920031 | disks, clocks | 148 | 65 |  | 245 | missed trips |
| dfb577ec | `field` | 920032 | disks | 202 | 51 |  | 200 | held |
| dfb577ec | `rota` | 930033 | disks, clocks | 158 | 92 |  | 92 | the checker's kept feeder |
| dfb577ec | `crush` | 960002 | disks | 5 | 942 |  |  | held |
| 117ae1af | `field` | 970001 | disks, clocks | 136 | 64 |  | 300 | held |
| 117ae1af | `field` | 970002 | disks | 170 | 51 |  | 161 | a SIGHUP |
| 117ae1af | `rota` | 970003 | disks, switches | 60 | 89 |  | 126 | crossed order |
| 117ae1af | `churn` | 970004 | disks | 121 | 138 | 26,241 |  | stranded slots |
| 117ae1af | `ahead` | 970005 | disks | 73 |  | 106,761 |  | held |
| 117ae1af | `chaos` | 970006 |  | 43 | 237 | 41,400 |  | held |
| 117ae1af | `ahead` | 970007 | disks | 51 |  | 74,087 |  | held |
| | | | 33 runs | 3,161 | 4,556 | 844,896 | 2,681 | |

One more, `field` 920035, was stopped unjudged to free the machine. Two starts failed in the checker itself.

**The checker's own mistakes.** It counted the load of a feeder that was open before its step. It repeated ids across authorities, which each have their own.
It held a feeder to be kept off after a crew had closed it, which the manual says withdraws the trip. Those three are mended. It still reports what a host with a slow clock rightly says.

### Second readings

[KS2](bugs/KS2-rotated-cheat-votes.md)'s argument holds for a proof that comes after the rotation, and for a rotation that the culprit spreads. It did not hold for `publish` at an honest host, as above.
KS4 is no hard limit, since a wait would end two of its three cases. The README no longer calls it one.

| Changed tests | Verdict |
| --- | --- |
| `TestRotationBeforeAHostsFirstBlockLeavesItsLogSound` | As strict. In ten runs the host signed no block under its old key |
| 976f78c7 | Weaker, and since undone. An old row that might close was sent, and half of a fault test's kills became clean stops |
| b4e897c3 | Weaker without `--idle`. The guide could lose any number of rounds, and a demonstration that showed nothing ran again. 8c16b49b demanded a measured stall for both, and 2d2cfaa3 undid that. [Both are bounded again](tests-without-their-fixes.md#checks-that-were-loose) |
| a1c3d373 | Weaker than 28cbe3b6. Any run with no samples of CPU has its refusals excused, and not only a played one |
| The others of DNP3, the actuator, messages, history, overload, upgrades and the excuses | As strict, by reading alone |

## Not covered

- More than 68 hosts, and thin or slow links. So this says little about time, and nothing about the brief's three failures at scale.
- Whether `crowd` really set off bulletins, or made a junction trust its neighbours' seals. Agents cannot see either. No intruder withheld a signature.
- Intruders beside a switch, hung disks or wrong clocks. Beside breakers there were only two single cases and the practice grid.
- Retiring a host, forced handovers, branches, and a quorum's clocks wrong together.
- MQTT, levels, latched coils, old gateway files, unsolicited DNP3, our outstation, and real devices.
- Installed packages, Ansible, systemd, a final switch, and the step from version 4. The two releases differed only in name and protocol.
- Torn sectors, disks that lie about a sync, slow disks, and the console.

## On the release

The same checker, unchanged, ran once more on c59e146c, which has the last change to the product. It had seeds 1300000 to 1300057. This time the record was read by the model that had made the last fixes.

Of 24 random runs, 22 held: all five each of `churn` and `post`, and four of `chaos`. None lost a tally, lost a message unmarked, or quarantined an honest host. Of 31 single cases, 29 were right.

| Where | Breach |
| --- | --- |
| A case | A close left 4 s after its lockout was set: [GW7](bugs/GW7-pause-just-before-an-operate.md) |
| `field` 1300004 | A trip came after 3.5 s: [GW8](bugs/GW8-close-just-before-a-shed.md) |
| `chaos` 1300010 | `publish` refused a sound manifest, as under [KH11](bugs/KH11-seen-once-and-never-traced.md) |
| A case, and two probes | As before: [KS4](bugs/KS4-restored-key-file.md), [KH4](bugs/KH4-open-slot-stops-pruning.md) and [RS1](bugs/RS1-restart-in-a-handover-beside-a-dead-voter.md) |

## Wide runs with their time limits

Two ran on a half-busy machine, on a build of the speed work. Neither missed an order.

| Seed | Winnable rounds saved | Other timed checks that broke |
| --- | --- | --- |
| 7701 | 300 of 300 | `delivered`, `queue-order` |
| 7702 | 196 of 200. Too few voters could judge four undated ids | `readable`, `taken`, `delivered`, `plain-delivered`, and a ceiling of `overdue-ends` |

On c59e146c the steps of `.ci/run --idle` ran side by side, each group on its own cores. The fixed list, the lab, the field and the lone tests passed. **Both wide runs failed,** though neither missed an order. None of this is traced.

| Seed | Winnable rounds missed | Other timed checks that broke, or passed the ceiling of their excuses |
| --- | --- | --- |
| 1 | none | `takeover`, `delivered`, `overdue-ends`, `standby-saves`, `queue-order`, `plain-delivered` |
| 2 | 1 of 281 | `overdue-ends`, `standby-saves`, `queue-order` |
