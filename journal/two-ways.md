# Two ways for a reply

**Problem.** A ballot had four ways to travel, and a host's load chose among them: the tree, second routes, held floods and floods. Each had been added to
correct the last. `gather` had 2,076 lines, and 703455c still missed 39 of 203 owed rounds in a short `half-droppers`.

**Choice** (59c7d5e). A reply comes up the tree. After one timeout the caller lists the missing, and they flood. If the tree brought no quorum, the next
calls order floods at once, and each round's first call tries a new tree beside them. Nothing in `gather` reads the load. Planning trees moved to `mesh/tree`.

The list is the caller's word alone. A lying caller can make voters flood, but only within its allowance, and an old disk costs one timeout.

## Our wrong guess: that waiting for silence is enough

A relay can make a tree trickle for ever, so the wait also has a cutoff, which leaves floods the time for the remaining steps. We thought that the cutoff would
bind only under that attack. But once steps take over 300 ms there is no such time, and the cutoff falls to the usual length of a step. Every step that was
an eighth slower than usual then started a flood. The flood took the CPU that was left, and the next steps were slower still.

Counters on all hosts showed it. In `long-chains`, under junk traffic alone, 24 calls of one period sent lists, while their trees went on to bring 296 of 299 replies.

All runs are on 320 cores, once each. `long-chains` is cut to 26 s and `thirty-central` to 32. The figures are owed rounds missed, of about 510 and 470.

| | `long-chains` | `thirty-central` |
| --- | --: | --: |
| 703455c | 1 | 7 |
| two ways, with the cutoff alone | 180 | 42 |
| with the three changes below | 19 | 6, with an earlier overload too |
| and half the [hold](reply-hold.md), and urgent frames 0.5 ms apart again | 10 | 3 |

We had no time to measure the three apart, so the counters say what each did:

- **A tree that keeps up gets one more timeout.** It keeps up if the last timeout brought as many replies as it still owes, and at least 16. Lists fell from about 60 a period to under 5,
  but for the period in which droppers begin. Without the 16, a poll of seven voters missed a deadline of 1 s.
- **Voters whom the tree has missed flood only their ballots,** if the rest are a quorum and a tenth. Bundles fell from about 10,000 a period to between 1,600 and 6,700.
- **A large mesh allows each host fewer floods.** The 30 a second were for flooded replies, which no longer go that way. Signature checks under junk fell from 2.0 to 1.3 million a period.

A close vote waited for hosts that had not answered for a round, until just two steps were left. They now get no time that steps half as slow again would need.

The first of these counted a burst of replies for a whole timeout, so on thin links a list left 250 ms late. A tree that has been quiet for a quarter of a timeout now gets no more.

## What is still wrong

- An opener that droppers have cut off keeps all its voters flooding, and so do its closers. With a quarter of the authorities cut off, the junctions never rest. 703455c let such callers rest, at the price of their first round after a heal.
- When only a few replies are lost, the second routes of 703455c cost far less than a flood. We have not built a cheap way for a few replies.
