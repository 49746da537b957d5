Replaced by [budget.md](budget.md).

# Leaving slots out when CPU is short

**Problem.** With too little CPU the mesh must degrade in proportion. It did not: 118 hosts with 15 authorities of all 118 need 6.3 cores, and on 5 they saved no round at all.
All rounds open together and share the cores, so all are late together. Then each must be closed, which costs more than it did.

**How we knew.** We counted each host's packets by kind, for each period. A calm one has 290 routed packets of rounds and 70 flooded. In the collapse the routed ones rose past 900 as closers
joined in, beside 250 flooded replies, 250 flooded calls and 120 claims.

Each row is one run on 5 cores of a shared machine, and adds to the one above. The first is of 30 s, and the others of 40.

| Rule | Saved in time | Saved late |
| --- | --: | --: |
| none | 0 of 225 | 0 |
| openers leave out up to five slots in six | 1 of 300 | 1 |
| closers take a tenth of their turns meanwhile, and nobody claims a slot that is left out | 45 and 55 of 300 | 26 and 20 |

**A wrong guess.** We thought that fewer rounds would be enough. Closers were held back only while rounds were in flight, so they took up all the time that had been freed.

**It is still far from proportional.** The cores are 79% of what is needed, and a sixth of the rounds are saved. Each time that the cuts are taken back, a period fails whole, and its openers try floods.

## Which hosts may leave slots out

A host that is cut off also sees every round fail. If it left slots out, it could skip an owed round just after the heal. Overload is no proof of a lack of CPU, since it
reaches its limit on a machine that is 70% busy.

| Option | Result |
| --- | --- |
| Make overload graded: 50 ms for each millisecond that timers are late | `small-stall` saved 138 rounds of 160 against 143, missed 3 owed ones against none, and took 0.049 core against 0.041. Messages no longer gave way soon enough. One run each; not committed. |
| Keep overload, and follow timers that are over 10 ms late in the same way | Chosen. Only this rule reads it. |

## Catching up under overload

The same counts showed a second loop, at a cold start of 300 hosts on 5 cores. Overloaded relays hold a history request and its answer back for up to 4 s, and the asker waited 2.
So every answer came too late, and the repeats and searches kept the hosts overloaded. With a wait that grows with overload, the worst period had 148 such packets a host in place of 394, and no searches in place of 55.
Readers keep the short wait: with the long one, the outside check showed that a read had no time to try again after a relay died.
