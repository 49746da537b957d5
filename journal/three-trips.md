# Three round trips for voters of uneven weight

## The problem

A round takes [a fourth trip](bugs/KH4c-fourth-trip.md) wherever some quorum could not be its own members' referees after a blackout. Referees had to share a third of the hosts *and* of the agents with every quorum.
A quorum that is bare by agents, less its heaviest host, nearly never does. Of 2,000 random electorates of 300 agents on 800 hosts, 1,999 took the trip. Our scenarios hid that by their even weights.

## Options

| Option | Trips | Gives up | Verdict |
| --- | --- | --- | --- |
| Referees count by hosts alone. Quorums still need both counts | Three, unless the hosts number 3f+1: 662 of those 2,000 | The extra old disk, beside liars that have a third of the hosts and under a third of the agents | **Built** |
| `draft` refuses 3f+1 hosts | With the first, three | Nothing | It and `plan` only say where to add a voter. A revocation must not need a new one |
| An old disk counts among the f | Three | The extra old disk among 3f+1 even voters, which is a published promise | Not built |
| A restarted voter repeats a commitment that its disk shows | Three, if all voters but one have committed | Two syncs in a row, and a wait for the farthest voter | Not built |

## Why it is safe

A weighted quorum is a quorum by hosts too, and the referees are now as many as among even voters. So each run of uneven voters is a run of even ones, which the other models cover, as long as the liars are under a third of the hosts.
Liars that are more, but hold under a third of the agents, are still borne by the quorums alone. A voter that restarts on its own disk has forgotten nothing that it signed, whoever its referees are. One with an old disk counts as a liar there.

`model/weights.pml` has both cases, with 4, 5 and 6 voters of 1, 2 or 4 agents: 94,000, 1.2 million and 11.7 million states. Seven were not tried.

| Switch | Breaks |
| --- | --- |
| Any quorum referees; referees by hosts *or* by agents | one outcome |
| The old rule of both counts, with the new rule for the trip; no trip among four; a record on one disk | a saved tally outlasts a blackout |
| An old disk beside light liars | one outcome. This is what is given up |
| Four that claim that the search never gets somewhere | each, so no claim is vacuous |

One more switch, referees that make no quorum with the asker, broke nothing. That rule serves the view change, which this model leaves out.

## What went

`outweighs`, with its subset sum, and `Unrefereed`. All the others can now speak for any voter, so `draft` no longer refuses a heavy host. It still names one that holds a third of the votes.
`TestHeavyVoterThatLostItsDiskNeverFailsASavedRound` was the very case that is given up: two liars among four hosts, and an old disk. Its successor has one liar.

The simulator's faults follow the new promise. Its checks of progress are stricter, since fewer restarts excuse an open slot.

## What it gains

One play of 62 voting hosts with 200 slow agents, on slow hosts with trips of 0.27 s, against the same build with the trip forced: the median owed round took 1,552 ms against 1,659, and the slowest 1,826 against 1,900. Both saved all 50 in time, since [the wait for ballots](close-votes.md#one-rule) makes room for the trip.

## Where the trip stays

Any third of the hosts will do for it, so only the nearest third and a tenth more are asked, on their part of the tree and with no hold. A list goes to all.

| `versus-cometbft` for 20 s, on three cores of a busy machine, in turn | p50 ms | p99 ms |
| --- | --- | --- |
| Version 6 | 189, 216, 231 | 220, 265, 312 |
| All are asked | 186, 208, 232 | 252, 255, 266 |
| The nearest third | 192, 200, 204 | 240, 221, 238 |

That is a few percent, and near the noise. In two calm plays of 61 hosts the median round was 8 and 19 ms quicker. The aim of 0.6 of version 6 is far off: the profile is flat, and its largest part, the records' pairings, comes after the save.
