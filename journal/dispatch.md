# A dispatcher's order

**The problem.** In a trial as a cooperative's engineer, nobody could order an amount at 60 Hz. With three stuck breakers 27 of 42 MW came off, and every screen said "saved". Fifty switchings took 101 s, one a slot.

**The choice.** A [step](../spec/dispatch.md) names all that is to be off. A pure core, `internal/dispatch/desk`, plans the next from saved steps and reports. Each dispatcher's host runs one.
The rejected options below were weighed on paper, and not built.

## What a step says

| Option | Verdict |
| --- | --- |
| Lists to open and to close | The limit then needs all history, and a lost close forgets a feeder |
| All that is off, as one list | Each renewal would trip again what a crew had closed in an emergency |
| `open` and `keep`, and the rest is released | Chosen. The limit needs no history, and a standby needs only the newest |

Steps that each keep to the limit could still open everything, if their closes fail, and an opener may make them fail by leaving rounds overdue.

| Option | Verdict |
| --- | --- |
| A feeder counts until its own gateway's ballot says that it has closed | A round closes without its slowest ballots, and some gateways do not vote, so honest rotations would stall |
| Voters read reports | Agents have no keys, so each gateway would write to all others, and one liar could stop every shed |
| Trips are paced at twice the limit in each shortest rotation; no release in a sag; a fixed validity | Chosen. It bounds the rate, and not the total. Honest desks also count what they have not seen close |

## Where it runs

A process of its own would need a unit, a credential, a port, a console and a way to elect a standby. In the host it needs none, and every dispatcher's host is a standby.
It is still only a client of the API, off the loop. The outstation is apart, since it parses what the control centre's network sends.

The leader renews the step every 20 s, which is a tenth of the slots. That one mechanism shows that it lives, polls the gateways, gives a returning gateway its close, and lets a blank host find the order in the last hour's slots.
An order lapses after five minutes without a step: a mesh that came back after SCADA had taken over would otherwise shed the next group.

An approval is a second step from another host. An agent has no key, so two dispatchers on one host would be one word.

## Wrong guesses

| Guess | What showed it |
| --- | --- |
| Taking the feeder whose turn is oldest is fair | Ties within one step always favour the same feeders. Of 10 in 30 turns, six were off for 3,010 s and two for 2,108 s. It now goes by the time spent off |
| A released feeder that reads open has failed to close | After a desk's disk was lost, a crew's later opening counted as load shed. The drawn rotations' leftovers showed it |
| Silence can be judged by the last 30 s of steps | At a takeover, a quarantined gateway's old report counted again |
| `after` keeps two hosts' steps apart | Only once the voters have the first tally. A drawn rotation had a restore refused for a renewal, and reading showed worse: a renewal that crossed a restore undid it. The desks then let the later order stand, but gateways still obeyed the last slot: [DP1](bugs/DP1-step-crosses-a-restore.md) |
| No step means no order | The outside check cut a centre off, and it said that nothing was off. A desk now asks the voters every 4 s |
| A step that is dated ahead can be dropped at once | The outside check set a clock back for 3 s, and that ended the order |
| An approved order may use the whole limit | The outside check had 6 MW approved, and then shed 54 alone. The approver now signs a limit too |
| A desk may try until the lapse | In the outside check, its last attempt was still waiting when the quorum returned, and the rotation resumed after SCADA had taken over |
| Commands should always go before polls | With 12 breakers on a line of 150 ms, 42 of 60 opened, and 14 of those were not seen to in time, so they stayed open. Polls now get turns, and all 60 open and close |
| A breaker that has not moved 2 s after the step is stuck | It may be in line, or wait for voters who are closing an outage's rounds |
| A feeder whose turn is over can always come back at once | The outside check lowered 40 MW to 10 and named a group. All old feeders were then due, and 32 MW came back in a second. The rotation now waits for the stages |
| Stages and the rotation can run side by side | [Built](patches/stages-beside-the-rotation.patch). In 1 of 1,000 drawn stories it opened a feeder for each that a stage closed, and kept about 70 MW off for two minutes under an order of 30 |
| Renewals are harmless to the rest | They looked like a habit, so each finished order ended with "the authority has gone quiet" |

## Measured

The goal for 1,000 breakers was 0.5 s from the tally to the last trip. The worst of three orders took 0.60, 0.45 and 0.52 s in three runs, with 202 processes and all RTUs on 32 cores and one disk.

A profile of 20 substations showed each breaker asking its host for newer orders by itself, and each trip rewriting the state. Each call also built a new client, and the first order decoded all voters' keys.
Those four are mended, and a gateway keeps to one thread. They were timed only together. In the profile of the trips, the saves were 20% of the gateways' CPU, the questions 7%, and Go's scheduler 29%.

| 1,000 breakers, in turn on 32 cores | The worst of three orders | A gateway |
| --- | --- | --- |
| Before | 0.45 and 0.60 s, each the first order. A third run did not end in 90 s, on a starved machine, and was not traced | 30 MiB |
| After | 0.31, 0.30 and 0.20 s | 26 MiB |

An earlier pair of runs gave 0.8 s for both. The lab's hosts then did not wake for a frame.

| Test | Result |
| --- | --- |
| The desk alone, with model gateways: 1,000 drawn stories from seed 70000 | none fails |
| Real hosts, desks, gateways and DNP3 on a fake clock: 45 stories from seed 100 | one fails, with the refused restore above |
| The same with a crew that reopens shed feeders, 60 from seed 5000 | two fail: a crew opened a stuck breaker within 2 s of its trip, which no contact can tell from the trip. That is now its one excuse |
| 30 from seed 9000 | none fails or is excused. 1,025 trips and 967 closes; 14 feeders are left to a person, each stuck or behind a restarted gateway |
| A gateway that needs no permit | passed 9 stories before that crew was added, and fails 2 of 3 since |
| The gateway's own stories, 2,000 from seed 262412050 | one fails: a latched coil was not written for another agent's second shed. With that mended, 10,000 from seed 536949650 pass |
| Real hosts: 12 MW in rotation, ordered under version 5, through the switch to 6 and each gateway's upgrade while its feeders were on | 12 to 24 MW off throughout, all restored, and 24 outages for 24 trips |
| Real hosts: the leader paused for 15 s just after a trip | never over the 24 MW ordered |

## The console on 300 hosts

There were 298 substations, 25 of them dead or quarantined, and about 150 feeders off. The first view took 0.3 to 1.4 s in Chromium, and each call of an update 7 to 54 ms, on a busy machine.
The map stayed readable. The feeders were one red list that jumped to its top at each update, and a step showed only their numbers. Both are mended. The run also found [DP3](bugs/DP3-large-order-asks-all-voters.md).
