# IG5: a gateway whose clock was hours fast missed a shed in silence

State: fixed

Found by a model-run test of the gateway, on real hosts. A later one found the mirror, WG7: a gateway whose clock was a minute slow paged, and never tripped.

- **How it showed.** It tripped nothing, and did not page. At 50 minutes it paged.
- **Cause.** The hour after which an alarm ends was counted by its own clock. So was each order's validity.
- **The two runs.** The gateway's clock is two hours fast, and its host gives a fresh shed. Or its clock is right, and its host gives a shed of two hours ago, and that time. Only a word that the host cannot make or repeat parts them.
- **Fix.** `bad_clock` pages before any order, by [rule 4](../five-rules.md#4-a-wrong-clock-stops-closes). A gateway whose clocks differ, or that gets an order which is dated ahead, has the voters sign their time under its nonce.
  If a quorum agrees within 5 s, and no other authority of the gateway says otherwise, that time stands for both this machine's and its host's. It runs on by the time since the boot, until those agree with it again. `bad_clock` goes on paging. It closes nothing by itself: [WY1](WY1-voters-time-lets-an-expired-close-go.md).
- **Tests.** `TestGatewayWhoseClockIsHoursFastObeysAShed`, `TestRealGatewaysWithWrongClocksShedByTheVotersTime`, `TestGatewayObeysByTheVotersTimeWhicheverClockIsWrongAndPagesForThat`.
  `TestOnlyAQuorumThatAgreesTellsTheTime`, `TestVotersTimeRevivesNoOrderThatHasExpired` and `TestOneAuthorityWithWrongClocksOverrulesNoGateway` guard it. With no answer it still pages: `TestGatewayWhoseClockIsHoursFastPagesForItAndForEachShed`.
- **Without the fix,** by a model-run second reading. The three tests fail if the voters' answer is ignored. The third also fails if an order that is dated ahead starts no question, or if the host's clock still counts.
  All passed without the question before any order, which `TestGatewayWhoseClocksDifferAsksForTheVotersTimeBeforeAnyOrder` now demands, and with the actuator on the wrong clock, which the second now forbids. **No test** fails if the gateway does not set `Config.Vouched`.
- **Cost.** A challenge of slot 0 alone now has another answer. Such a gateway asks at once, and then after pauses that grow from 2 to 30 s, each time for a signature of every voter. One whose clocks agree asks nothing.
  To go back from a fast clock is a step back like any other, so what was off by then takes a person.
- **Limits.** It needs a quorum of version 8 in reach, and an answer within 5 s. A gateway whose clock is out by more than an order's validity trips, and does not close. A restart strands what is shed: [WY2](WY2-restart-with-a-wrong-clock-strands-a-feeder.md).
  It can trip, and never close, for an order that it missed and that has expired by its own clock, in two ways. Its voters' clocks were all set back meanwhile, and the order is in force by their new time.
  Or they were all slow, and have been put right since their last answer. That answer stands until the next, which is asked for within 30 s, or until its host gives a time that shows a step.
- **What failed.** To go by the host's clock alone. `TestOrderComesOnceOneClockThatBeganAheadIsRight` then fails: an order is handed over on the host's word.
- **Not chosen.** The median of whoever answers, which the liars and one honest wrong clock could set. A date in every testimony, which gateways of version 7 could not read.
