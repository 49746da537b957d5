# Inquests: finding all droppers in one round

**Not taken.** It finds the droppers, and yet misses more rounds than floods alone. The code is [patches/inquests.patch](patches/inquests.patch).

| In turn, one run each of 20 s | `half-droppers`: owed rounds missed, of 300 | Core in the worst period | `slow-relays`: missed, of 312 | Core |
| --- | --: | --: | --: | --: |
| Version 4 | 6 | 0.204 | 4 | 0.178 |
| **47932748 without inquests** | 2 | 0.190 | 0 | 0.166 |
| with them, the early list and the shorter wait of close votes | 10 | 0.187 | 6 | 0.173 |

**Problem.** Under `half-droppers` the floods went on for as long as the run. An opener sees only the first dropper on each branch of its own tree. In the six periods after the attack began, 0, 1, 2, 11, 14 and 21 of 40 trees brought a quorum.
An earlier prototype had relays report silent children after a timeout. It failed, since honest hosts are often late.

**The design.** Nobody reports on a timer, and floods still carry the round. Once a tree has failed, its hosts add what they *counted* to the bundles that they send anyway. Each opener compares the two ends of each link, over all failed trees.
A host claims only what left it 60 ms before, so a tree that is merely slow accuses nobody. Counts are of distinct voters for one call, so a dropper cannot pad them. One that gives no account answers for what its children sent.

In the first attacked period, 20 to 28 of about 30 openers with an honest quorum have a working tree by the second step. One run had 9. In the next period 30 to 32 do.

All runs had 40 virtual machines of 8 cores, and were cut to 10 to 18 s. Sets of machines differ so much that only rows of one table compare: one build missed 7 rounds on one set, and a like one 88 on another.

| `half-droppers`, in turn, two runs each | Owed rounds missed, of 152 | Core in the worst period |
| --- | --- | --- |
| Before | 1, 1 | 0.201, 0.186 |
| An early list for a stalled tree, and close votes that give up on cut-off voters | 1, 4 | 0.188, 0.183 |
| and inquests | 0, 0 | 0.180, 0.181 |
| and a slow lane for floods that no caller counts on | 0, 4 | 0.175, 0.180 |

Those differences in misses are within the noise. We took the design on them all the same, and the longer runs above proved us wrong.

## Wrong guess: that trees which work end the cost

A quarter of the openers have no honest quorum. Droppers let half through, so their floods win rounds, and go on. A quarter of the replies makes three quarters of the bundles, and all of the frames.
And the honest way is *slower* than the flood: 300 to 440 ms a step against about 330. The flood takes short cuts through the droppers, and goes round a machine that is short of time. The tree has one way, with 13,000 replies a period through one host.

## Variants

The code is in [patches/trusted-detours.patch](patches/trusted-detours.patch), for the first two rows, on top of the other patch.

| Option | Result |
| --- | --- |
| The slow lane: closers' and cut-off openers' bundles go at half the pace, and junctions batch them three times as long | One hurried bundle sets a junction's pace, and there nearly always is one. 3% less CPU |
| That, with batches of 12 ms, and busy openers that trust a detour for as long as it delivers | In turn with the old build: `half-droppers` 46 missed against 10, `thirty-central` 12 against 12, `slow-relays` 11 against 1. The worst period cost 8% and 13% less, and 4% more |
| Junctions check one bundle in 16, which is unsafe, with longer ticks for messages | 12% less CPU. A form that still convicts a lone forger must carry the junction before's signed list, for about 14% more bytes. Not built |
| Condemn a dropper's links as well as the dropper | The links then explained its losses, it was cleared, and trees came back by its other links after three periods |
| A relay is mute once its parent's account is old | Behind a dropper, honest accounts come the long way round, so honest hosts were condemned. The account from its other side must be old too |
| The next round tries the new tree with no floods | The row "and inquests" had this. But relays that lose every tree could then charge a second timeout, so it went |
| End the floods within the first round, where they would be too late | One unseen dropper on the common detour then cost 5 rounds at once. Slow hosts, for which it was meant, fail before that |

## Before another try

- Every few periods a third of the detours fail for a round. The mute rule may have been the cause.
- Cut-off openers and their closers keep the mesh flooding. Several copies by route would cross a leaky dropper for less. Not tried.
