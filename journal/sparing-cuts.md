# Cutting the budget only when most rounds miss

**Problem.** [The budget](budget.md) refused rounds that could have been won: in `late-replies`, in `overload-attack`, on slow hosts under attack, and for 36 s after a stall of 800 hosts.

**How we knew.** Real runs on a busy machine could not tell a fault from noise. `play --cores 4` now lets simulated hosts share cores. With no tuning it gave `overload-attack` 0.55 s for a calm round and 1.9 s for the first attacked one, where real hosts took 0.6 and 1.9.

| Cause | Rule |
| --- | --- |
| One missed round beside slow ones cut the share. A cut-off authority always supplies that one, and a slow host always counts as full | Most must miss, and none of the host's own may be in time |
| The first period of an attack pays a timeout, and the next does not | A load that has been easy must miss twice in a row |
| Rounds beside a stall's closers cut the capacity | They change only the debt. If they miss, nothing opens until it is paid |
| Once cut, it aimed for three quarters of the deadline. By our reading, rounds at full size took that long at almost any share, so it never came back | A stall cuts nothing. A load that was easy gets one more try after four good periods, and any other a nudge after 16 |
| One straggler among a host's five slots still cost a round in the third period after a stall | A small debt ends with the second period |
| A few quick rounds after a debt doubled the capacity | They raise nothing |
| Starved authorities went out of turn together, beside the closers | Not while there is a debt |
| A slow host is full during every round, so each list came 0.5 s late | Only slow earlier rounds put a list off, and not within a minute of a spoilt tree |
| A list's floods left too late to overtake held replies, so the tree passed for sound | The next round races both from its start |
| Held replies raised the timeout for the next attack | After an attack it falls four times as fast |
| The second round of slow hosts was compared with half of the first, and flooded | First steps are compared with first steps |

## Closers

With no cut, closers must keep out of the way by themselves. Where rounds are slow on busy hosts, they wait two thirds of a deadline for open rounds, and the slots of a lost period draw lots over 8 s.

Most closers behind droppers have only missed a record. Their first poll had 16 voters flood it, and a second all of them. The number now trebles each time.

## Results

Played, one run each. The rules were not timed apart.

| | Before | After |
| --- | --- | --- |
| `overload-stall`, periods to resume | 3 | 2 |
| `overload-attack`: owed rounds missed; refused | 1; 1 | 0; 0 |
| `late-replies`, the same | 1; 0 | 0; 0 |
| `overload-sweep` at 68 authorities, saved a period | 4.0 | 10.1 |

## What failed

| Option | Result |
| --- | --- |
| Aim for 78% of the deadline, and tolerate 88% | The test's model missed a period every 15 or so |
| [List early if a third of the quorum is overdue](patches/early-list.patch) | Over eight played attacks the slowest owed round moved by under 70 ms, either way |
| Fewer notices of overdue slots | Not built. They are a twentieth of the replies' hops |
| An opener that keeps failing rests from floods | Not built. Behind relays that drop half, such openers still save most of their rounds |

**A wrong guess.** An opener that paid a list in every round looked like a fault of the lists. It had no honest path to a quorum.

**Costs.** A sudden overload of a load that was easy loses one more period. On a tight mesh an outcome can come 11 s later. An attack that makes most rounds miss twice on full processors still cuts the share.
