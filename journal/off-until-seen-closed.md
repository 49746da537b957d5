# A feeder is off until it is seen closed

## The problem

The desk guessed whether a close would work, and made up for a feeder as soon as it had released or spared it. Ten bugs came of that, such as [IO6](bugs/IO6-rotation-piles-up-feeders.md), where an order of 12 MW grew to 60.

## The options

- **One sum for all decisions.** Everything that is off counts. It stops the needless trips, but a feeder that is closing then looks like a surplus, and the next is closed for it. A trial also had a plan keep a feeder that its step closed.
- **Two sums, which we chose.** A trip goes by all that is off. A close goes only by what no close may have reached. So a feeder in doubt causes neither.
- **Never shed a feeder that lacks a guard.** A fleet with no counters would then shed nothing in an emergency. It is a last resort instead, and the plan says so.

A feeder that is silent since its release counts in both sums only under a later order, whose plan has named it.

## What it costs

A make-up waits until a close is seen, which takes one more round. A feeder that cannot close stays off, and is named. One that has closed behind a dead gateway still counts, and the screen calls its load `NOT KNOWN`.
