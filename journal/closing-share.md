# Closing gets a fixed share

**Problem.** Closing read the overload signal in eight places: for its share of slots, a lottery of turns, two waits, and whether to fetch or to blame a
path. Claims and handovers read it in three more. So what a period could cost depended on how each host felt, and the simulator, whose timers are never late, ran none of it.

Now a host closes 16 slots at once, from 1 to 4 for each authority. With 15 authorities that is the one slot that an overloaded host took, and with one it is the four
that a calm host began with. The share that quick closings could earn is gone. A fresh slot still waits for the rounds in flight, and for longer if most authorities are behind, which needs no signal.

| In the simulator, 60 failed rounds in a row on overloaded hosts | Turns in which closers worked, of 300 |
| --- | --: |
| With the lottery | at most 40 |
| With the fixed share | 57 |

We thought of keeping one turn in eight while rounds are in flight. One dead closer would then put an outcome off by over 5 s.

The backlog tests and 3,000 schedules pass. `small-stall.toml`, by which the lottery was tuned ([round-closing.md](round-closing.md)), was not run for this change.

## Slots that cannot close

A small share lets a few such slots take it all. Three faults came of that, each with a test in `overdue_test.go`:

| Fault | Rule |
| --- | --- |
| An opener without a vote sees no closer's tries, and named the same oldest slots for ever | A slot gives way after a deadline of unanswered notices |
| A host that kept naming a stuck slot got there before each closer's own choice, and another slot waited for 2 minutes | A notice takes no slot past those that have waited longer |
| A host asked its peers for a missed outcome once, and the one that answered had just lost its disk (schedule 102147) | The oldest slot is asked for every 10 s |

For the first we tried a second share for slots that nobody has tried, which was the wrong cause and let made-up rounds starve a real one. A random order left a slot untold for over 10 s.

## Slots ahead of the clock

An opener whose clock was an hour ahead keeps its failed rounds until that hour comes, since no voter may sign there. Status counted them as waiting for a quorum. They could also
fill the table of open slots, which dropped the oldest: the present one. They are now left out of both counts, and are the first to leave memory.
