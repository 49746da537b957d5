# LB1: two ballots made no proof if one came after the deadline

State: partly fixed

Known issue (other): A second ballot that comes over 2 s after the deadline is not counted, but leaves no proof.

- **Found by** `large-utility` on 3,000 real hosts, where 2 of 30 hosts that voted twice were never proved.
- **How it showed.** Overloaded hubs brought both cheats their motions 0.5 to 1.7 s late, so they voted close to the deadline. The records do not show when their ballots arrived, or whether.
  A simulated host that held its second ballot back went free every time.
- **Cause.** At its deadline the opener dropped all replies unread, and those that still waited for their check. The layer below went on delivering them for 2 s.
- **Fix.** The opener keeps each host's ballots until then. If two seem to conflict, it checks their signatures and reports them.
- **Cost.** None for honest hosts but the reading of a late ballot. A liar can cause up to nine more checks of a signature in a round, in the background.
- **What is left.** A ballot that comes more than 2 s after the deadline is still dropped unread. It is never counted either.
  We called that a limit, and a second reading did not agree. The opener gets both signed ballots, so it could convict. To keep them longer was not tried.
- **Tests.** `TestTwoBallotsConvictThoughTheyComeAfterTheDeadline` and `TestLateBallotWithAFalseSignatureConvictsNobody`. `TestTwoBallotsConvictThoughOneComesLongAfterTheDeadline` is expected to fail. The run of 3,000 hosts was not repeated.
