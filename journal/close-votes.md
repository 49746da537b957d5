What is called a wrong `undecided` here is now saved as `inconclusive`: see [verdicts.md](verdicts.md).

# When to stop waiting for ballots

## The problem

An opener has a quorum, and the missing ballots could change the result. If it signs, it may save `undecided` of a vote with a winner. If it waits, two more steps may not fit
in the deadline. It cannot tell a dead voter from a slow one. Drawn scenarios failed on both sides, and so did `thirty-central` on real hosts.

A wrong `undecided` is saved for good, while a late or failed round says what it is. So where both cannot be had, the opener now waits.

## What we tried

| Rule | What it showed |
| --- | --- |
| Sign when the next two steps need the time, guessed from this round's ballots | A burst on thin links made a step look like 600 ms, where it took 330. Signed at 764 ms, wrongly (seed 248) |
| Always wait until 62% of the deadline | Not built again: with steps over 350 ms, each dead voter then makes every close vote late |
| Wait for voters that replied last time, as long as the *usual* steps allow (69e3561) | Mended 248. But where steps always take 600 ms it signed at 780 ms, with far voters on their way, and was wrong four rounds running (seed 338) |
| Wait for those voters twice as long as the quorum took, up to 62% | Chosen. It needs no history of times, and the farthest voter is seldom twice as far as the quorum |
| Let the 62% grow with overload, and with steps that cannot end in time anyway | Added. A starved opener had its quorum after 62%, and signed at once |

The guess of the next step was also biased. It took the slowest of the first quorum's ballots, but hosts that wait for a silent agent come late and are near. With 14% silent, the guess left no time where the steps took 220 ms (seed 8472319).
It is now renewed as ballots come. And abstentions, which all come at half time, had counted as "ballots still streaming in", and put the tally off just when time was shortest.

## What no rule here can mend

A host gives one ballot, and must leave a silent agent half the deadline. If the quorum needs such a host, two and a half round trips must fit in the other half. That allows 400 ms, with all queues and jitter.
On rings of 2 Mbit/s links under attack a step takes 400 to 480 ms, although its bare delay is under 60 ms (seeds 7001 and 8472512).

| Change to the links | Owed rounds missed, played: 7001; 8472512 | Median round of 7001 |
| --- | --- | --- |
| None | 3; 17 | 900 ms |
| Nothing rides in a frame with a vote, and log fetches of 2 KiB | 1; 13 | 786 ms |
| That, and frames of 1.5 KiB | 2; 8 | 694 ms |

Neither cured them, and in 7001 small frames made more messages expire, so we kept neither. What did help was to cut the answers of audits and history from 32 KiB to 2 KiB. Each had held a hop for 130 ms, and
that alone mended `attacks-on-thin-links`. An intruder can still send packets of 32 KiB. Only frames that a vote can interrupt would stop that.

A second ballot from a host, which adds the votes that its first lacked, would free the quorum from silent agents. It changes what a proof of conflicting ballots is, and we did not build it.

## Two waits that ended with time to spare

A relay died in a slow round (8009). The burst of the quorum's ballots counted as a tree that keeps up, so the missing were listed at 913 ms, too late for a tally at 1,087. Waiting longer would cost each round with a dead voter,
so the list now leaves once the tree has fallen quiet: at 688 ms there.

A quorum came at 1,310 ms, after every wait was over, and was signed at once with steps of 120 ms (8109). Living voters now get one lull after the quorum, and streaming ballots more, as long as two steps fit.
Either rule alone left that round inconclusive.

## A winner that is too far away

On long chains with jitter (338, with five seeds), seven owed close rounds were late, failed or inconclusive. We guessed that the opener waited too long, or that its tree took detours. Neither was so:
paths with the fewest hops were also the quickest, and each late round was signed as its deciding ballot came. Times are in milliseconds, and the deadline is 2,000.

| Seed | Deciding ballot and two steps, at the links' mean delay | Played |
| --- | --- | --- |
| 338 | 1,054 + 2 × 514 = 2,082 | 1,377 + 622, and no time for the last step |
| 8 | 708 + 2 × 458 = 1,624 | 884 + 566 + 581 |
| 11 | 722 + 2 × 500 = 1,722 | 936 + 625 + 601 |
| 2 | 810 + 2 × 364 = 1,538 | signed at 960, inconclusive. The ballot came at 1,100, and the steps took 447 + 455 |

The checker owed the first, which no host could save, and no longer does. It still owes the others. There each hop takes about a quarter longer than its mean delay, for the wire, the play's own jitter and work.
No time of signing is both right and punctual, so only quicker hops can mend them. The promise leaves a third of the deadline for such things on the way to a quorum, and nothing on the way to a far voter.

## One rule

The rules above had grown to a thicket of fractions of the deadline, and counted two later steps where most electorates [took three](three-trips.md). A host that might hold votes for a silent agent was waited for even past the deadline's needs.

The opener now waits until the time that is left is what its later steps need. Their usual time is the median of this round's forecast and the last two rounds, so one stall counts for nothing. Under floods it is at least the forecast.

| A missing ballot | Leaves the later steps |
| --- | --- |
| is due: its host replied last time, and a flood could not yet have brought what it casts at the end of its wait | their usual time |
| is not due, or its host missed the last round | a timeout and floods |
| belongs to the first wave, or the round is late in any case | nothing |

Eleven variants of `close-and-uneven` were played, once each: links of 6 to 12 ms, 61 or 62 hosts, and in eight of them 4 to 8 central droppers. Most of the attacked rounds are not owed.

| Build | Of 550, in time | Late | Failed | Owed and missed, of about 220 |
| --- | --: | --: | --: | --: |
| Before | 445 | 68 | 27 | 8 |
| This rule, without the wave | 461 | 44 | 38 | 5 |
| and a motion is flooded at once where voters think long | 479 | 33 | 32 | 4 |
| and the wave, three trips, [overtime](overtime.md), and other changes to floods | 458 | 59 | 24 | 2 |

**We had blamed the wait, and it was the smaller cause.** In most late rounds the *quorum* came late. Ballots that trickle in hide a dropper, so the first list left after 1 s, and only then did the voters behind it hear the motion.

| Wrong guess | What showed it |
| --- | --- |
| Where the forecast leaves no time, sign with the quorum | At full size on busy machines, calm rounds with 217 of 300 in favour were inconclusive. The first step is the heaviest, so its forecast is too long, and the rest of the ballots were just behind. Hence the wave |
| A ballot is due until a timeout and a flood could have brought it | In a first round the timeout is a guess of 0.4 s. The wait then took the time that a real timeout needed |
| The slowest of a quorum's ballots shows how long a step takes | Where voters think, those are a random sample, and their slowest is the farthest voter. Rounds were signed 0.3 s early, and inconclusive |
| An eighth of slack on timed steps | Steps on a tree differed by about 2%. It is now a sixteenth, beside 50 ms |

**What it costs.** A ballot that could have been saved with under about 90 ms to spare is given up. And on paths too long for a vote that is held for a silent agent, the tally is now inconclusive in time, where it was late with a winner.
Two tests had demanded the old answers: `TestBallotsBehindALateAbstentionAreWaitedFor`, whose successor has one voter more, and `TestVotesHeldForASilentAgentAreWaitedForOnLongPaths`.

Both have their old demands again: see [RV1](bugs/RV1-close-vote-is-never-won.md).

## Real slack

At full size, nine misses in ten were close votes, each just late ([IL2](bugs/IL2-close-votes-are-just-late.md)). Two rules changed together, and were not timed apart:

- The later steps get as much more as they have lately overrun their reckoning, and at least a twelfth of the deadline.
- The first wave is over once a third of a step brings fewer ballots than the result still needs. Before, any one ballot kept it going.

[The runs](full-size-runs.md#version-8) compare the builds.

**What it costs.** A deciding ballot that comes within about 170 ms of the last possible moment is given up. A second reading swept 108 such cases, on links of 100 to 200 ms. In two, a winner in time became an inconclusive tally.
[RV1](bugs/RV1-close-vote-is-never-won.md)'s rule then makes the retry wait for it.
