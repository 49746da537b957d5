# LB1: two ballots made no proof if one came after the deadline

State: fixed

- **Found by** `large-utility` on 3,000 real hosts, where 2 of 30 hosts that voted twice were never proved.
- **How it showed.** Overloaded hubs brought both cheats their motions 0.5 to 1.7 s late, so they voted close to the deadline. The records do not show when their ballots arrived, or whether.
  A simulated host that held its second ballot back went free every time.
- **Cause.** At its deadline the opener dropped all replies unread, and those that still waited for their check. The layer below went on delivering them for 2 s.
- **Fix.** The opener keeps each host's ballots until then. If two seem to conflict, it checks their signatures and reports them.
- **Cost.** None for honest hosts but the reading of a late ballot. A liar can cause up to nine more checks of a signature in a round, in the background.
- **Limit.** A ballot that comes more than 2 s after the deadline is still dropped unread. It is never counted either.
- **Tests.** `TestTwoBallotsConvictThoughTheyComeAfterTheDeadline` and `TestLateBallotWithAFalseSignatureConvictsNobody`. The run of 3,000 hosts was not repeated.
