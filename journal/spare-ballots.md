# Refusing a tally that needs a culprit, and spare ballots

**The problem.** A voter that held a proof still endorsed tallies that counted the culprit for 2 s ([KS3](bugs/KS3-quarantined-host-counted.md)).
That grace was there because an opener signs one tally. Without it, a conviction between the signing and the endorsements can fail an honest round, and a colluder can aim for that.

## The options

| Option | A voter refuses a tally that | The opener signs |
| --- | --- | --- |
| plain ([patch](patches/plain-refusal.patch)) | counts any host whose proof it holds | as soon as the result is settled |
| needed | has no quorum, or another verdict or amount, without those hosts | the same |
| **needed, with spares** | the same | once the tally stands without any three hosts, or 16 ms later at most, with a deadline of 2 s |

Spare ballots cannot help the plain refusal, since each is one more host that may be convicted. An amount's upper bound may change, since nobody acts on it.

## Figures

All are **played** (`qmesh-lab play`), on seeds 1, 2 and 3, so the times are simulated. A round is *spoiled* if it failed because its tally needed a culprit.
It is *missed* if it was owed and its motion was not saved in the next slot either. A failed repeat is a second miss.

`thirty-quarantined` has 800 hosts and 40 authorities. It was cut to 200 rounds: `warmup=4s`, `duration=10s`, `event.1.at=4s`, `traffic.expiry=1s`.

| Option | Spoiled | Missed | Median of saved rounds, ms | Slowest, ms |
| --- | --- | --- | --- | --- |
| plain | 15, 5, 11 | 0 | 272, 269, 268 | 1,329, 901, 964 |
| needed | 3, 2, 0 | 0 | 271, 270, 269 | 909, 902, 344 |
| with spares | 0, 0, 0 | 0 | 273, 271, 272 | 354, 379, 341 |

With spares, 1, 2 and 0 other rounds failed, which were not owed. Without, 1, 1 and 0 did, and with the plain refusal 1, 0 and 0. They were not traced.
Every run missed the scenario's goals for latency, routing and delivery. So did one run of version 6 at the full length.

`one-by-one` has 800 hosts, 2 authorities and 32 rounds. Twelve colluders expose themselves, one in each slot. They guess the moment of the signing from earlier rounds.
[An oracle](patches/exposure-by-oracle.patch) does better than any attacker can: it gives all hosts the proof in the instant of the signing. It used 10 to 12 of the colluders.

| Option | Spoiled | Missed | Median, ms | Spoiled, by the oracle | Missed, by the oracle |
| --- | --- | --- | --- | --- | --- |
| plain | 7, 6, 4 | 6, 4, 0 | 188, 179, 183 | 9, 8, 5 | 4, 4, 0 |
| needed | 2, 3, 2 | 0, 0, 0 | 186, 181, 182 | 2, 3, 5 | 0, 2, 2 |
| with spares | 0, 0, 0 | 0, 0, 0 | 180, 178, 183 | 0, 0, 0 | 0, 0, 0 |

On seed 3 only 63% of the rounds were owed, which is below the scenario's floor.

**The spares by themselves** saved all 22 rounds that were spoiled without them. They cost the median round 1 to 4 ms at 800 hosts.
With 13 voters on `grid30` and no faults, the median went from 60, 73 and 64 ms to 68, 76 and 70 ms. Only three spares and that one wait were tried.

## What is left

- A vote that hangs on the culprit fails whatever the opener does, and so may a round that loses over three hosts at once.
  After a refusal, an opener waits up to 250 ms for every living voter, so that more colluders cannot spoil the repeat's quorum. They can still spoil a verdict that needs them.
- An opener does not wait where that would take time that the last two steps may need.
- A spoiled round is failed by a closer, after its deadline, and its id is taken until then. Its repeat was saved up to 1.7 s into the next slot of 2 s, so that margin is thin.
  On 30 real processes it took 1.25 to 1.28 s, in three runs. The opener cannot call the round failed by itself, since relays could have gathered a lock.
- The drawn scenario `tally-comes-while-asking` then saved one winnable close vote after 2,055 ms, where it took 1,954. The spares had only shifted the run.
  The opener waited for one ballot until 1,330 ms, since it took steps of over a fifth of the deadline for too slow to end in time anyway. Its guess was 440 ms, and they took 350.
  It now waits longer only from a quarter on, below which a vote of the first half has come by 1,250 ms.
  That alone lost the votes that a host holds for a silent agent, so the fifth stays where agents have been silent.
- The outside check has no excuse for a spoiled round.

## Wrong guesses

The first attack aimed at the earliest signing that it had seen, and spoiled nothing, even with the plain refusal. A proof that is too early only gets the ballot left out.
Later is better: aiming three quarters of a one-way trip late spoiled 5 and 6 rounds on `grid300`, and aiming exactly spoiled 2 and 2.
A slow disk at the opener makes that trip look longer, so the colluders come too early again. There `only = "signed"` works.
