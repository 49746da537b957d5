# What a tally may say

## The problem

Four results were false, each shown by a test that is now in `round/verdict_test.go`.

| Votes | Saved as | Cause |
| --- | --- | --- |
| 3 shed, 4 hold; the opener marks the motion as ordered and leaves two out | shed, even where 75% must win | the opener chose the rule, and the median was that of the votes cast |
| 3 for stage 1, 4 for none; two ballots are late | stage 1 | the same median |
| 3 for 30 MW, 3 for 60, one down | undecided, with nothing to act on | a range that was too wide hid a sure lower bound |
| 6 yes, 4 no; three hosts stall for a second | undecided | a slow host gave its agents 100 ms, and a ballot could not say "silent" |

## The rule

A verdict says only what holds whatever the absent and the silent would say. For an amount that is the highest step which the winning share backs.
More votes can only raise it, so leaving some out is safe. The price is that an abstention pulls an amount down, where the median passed over it.

| Rule | Whose word it rests on | If that host lies, or has an old disk |
| --- | --- | --- |
| A winner, and `at_least` | each seat's signature | it moves only its own agents' votes. A restarted host gives no ballot in that slot |
| `undecided` | a host's word that its agent abstained | it can do that only to its own agents, for whom it could vote anyway |
| A vote is an amount | the agent's word to its own host; the ballot signs the motion's hash, which covers the flag | as above |
| The counting rule | the motion's signed version, which every voter checks before it votes or endorses | an opener that asks for the old one gets no quorum, and the slot fails |
| What the steps mean | the verifier's own list | an opener that writes other steps gets a tally that allows nothing |

## Where the version goes

| Option | Why not, or why |
| --- | --- |
| The manifest's format version | Both releases leave it at 1 until the operator signs a new manifest, so the unsafe rule would stay the default |
| The tally | The opener signs that after it has seen the ballots, and seats do not sign it |
| The motion | Chosen. Seats sign its hash. The old form ends in nothing or in a 1, so a 3 there is unambiguous, and stored records and locks read as they are |

The sum of the silent is outside the 10 KiB for payload and sums. Counting it in would have refused old records at the limit, or needed two limits. It adds 564 bytes at most.

## A slow host's agents

We chose by arithmetic, for a deadline of 2 s and a one-way delay d, and measured only the last rule.

| Rule | |
| --- | --- |
| Until 1.05 s after the opening, and at least 100 ms | The fault |
| 1.05 s from showing the motion | A host that waits for one silent agent gets its other votes to the opener at 1.05 s + 2d. From d = 125 ms that is past the opener's close at 1.3 s, on a healthy mesh. After a stall of 1 s it is past the deadline |
| Until 1.05 s after the opening, and at least half of the time left | Chosen. It is the same as before up to d = 100 ms, needs no constant, and always leaves half of the rest for the other steps |

It saves the winner after stalls of 0.5, 1 and 1.3 s with agents that take 0.7, 0.2 and 0.3 s. Where it does not, the round is inconclusive, which is true.

## Votes of the wrong kind

We first meant `qmesh vote` to take any number on an ordered motion as an amount, so that old scripts kept working. But a breaker's options can be "0" and "1",
and the opener would again choose what the vote means. So it takes `--amount`.

Rounding to the nearest step had the same hole: steps of 90 and 100 turned a wish for 0 into 90. `Nearest` now refuses that, and whoever acts names the steps.

## Steps in a large electorate

With 3,000 voters each sum takes 427 bytes, so 34 of them are 14.5 KB, and a call may carry 17 KiB with its certificates. We did not raise that. A draft now lowers or refuses the number of steps.
