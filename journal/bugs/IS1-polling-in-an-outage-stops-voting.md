# IS1: agents that polled through an outage stopped all voting at their host

State: fixed

Found by a model-run test at the limits. It outlasted the outage.

- **Cause.** A poll looked at each overdue slot, and listed all later ones from the store for each. Surveys, pledges, marks and archives listed them all too.
- **Fix.** A host keeps its open slots as runs in memory, and each caller looks only at those that it needs. A poll begins at its last notices. The expiries of the newest are kept for 10 s.
- **Test.** `TestNoCallReadsTheBacklogOfAnOutage`. With 1,000 overdue slots a poll read 505,273 rows, and now under 200.
- **Cost.** A start lists the keys of the open slots once. A notice that a host learns while a follower is away is left out if it is a deadline older than that follower's newest. The outcome still comes.
- **Wrong guess.** The index alone would do. A poll then still read 650 rows, for the expiries.
- **Still in proportion.** Asking for a mark reads each stranded slot below it, and the mark then forgets them in one event. That takes a forced handover after a long outage. It was not timed.
- **At 2,000 overdue slots,** simulated with a restart and two followers, all were closed and delivered in 278 s. An outage of 8,000 cost processor time in proportion.
  Its closers then took every fifth slot first, which filled a follower's cursor. That follower got [the documented gap](../../spec/api.md#gaps), which named the slots.
