The median, and the test for closing early, were replaced by the rule in [verdicts.md](verdicts.md). The two digits stand.

# Amounts, and what a record with many steps costs

## The problem

A tally holds one sum of signatures for each choice, and checking a sum costs a pairing: about 0.5 ms with its hashing and key sums. Every voter checks every record.
With 128 steps, a third of 300 agents can use all of them, which by that price would be near 60 ms for each voter and round, and 11 kB.

## Options

| Option | Sums for 128 steps | Why not, or why |
| --- | --- | --- |
| One sum a step | 128 | Not built: see above. |
| Sign each bit | 14 | Not built. A ballot of one agent would carry seven shares, and the size of replies decides what a flood costs. |
| Sign H0 + step × H1 | 2 pairings | Not built. It is our own cryptography, and two ballots on one motion give away signatures on every other step. |
| Sign two digits in base 16 | 24 | Chosen. A ballot has two shares, the sums keep their format, and a motion of up to 16 steps is signed like any other. |

An opener must not be able to drop a digit, since 37 would become 5. So with more than 16 steps every vote has a high digit, even when that is 0.

Measured with 300 agents on 100 hosts, one core of a busy machine, `BenchmarkVerifyAmount`:

| Different votes | Check | Record |
| --- | --- | --- |
| 1 | 2.5 ms | 999 bytes |
| 16 | 10.3 ms | 2,303 bytes |
| 128 | 11.0 ms | 2,863 bytes |

## Closing early

The question "could the awaited ballots change the winner?" looks like a search over all their choices. It is enough to try all of them on one step, for each step:
the median is monotonic in each vote, and moving every awaited vote to the low end of a range never widens it. The same test covers ordinary motions, so there is one rule.
A twin that does search all choices agreed on 5,000 random cases.

The lower of two middle votes is the median, so that a full electorate always has a range of one point.

The tolerance counts steps, because the mesh knows only the options' order. The price is that a proposer who picks coarser steps also loosens the tolerance. Agents see the steps before they vote.
