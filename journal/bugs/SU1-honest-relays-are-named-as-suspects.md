# SU1: a split, a full link or a flapping one made honest relays suspects

State: fixed

Seen once on real hosts, where `status` named 9 of 10 after a split, and once by the console's test on starved hosts. A model-run test then showed it in plays, before any release had it.

**Causes.**

- The lookout took each `Routes.Lost` for a lost packet. That call only asks for another path. History makes it when it hedges, and when a host has no answer to give.
- Test packets wait in the same queue as their sender's messages, so a full link failed an honest relay. Two such tests paged.
- A link that was down for under two seconds was never reported, so it excused nothing.

**Fix.** Only a reply or a message can name a relay without a failed test, and a timeout on a path that then answers cannot. Each echo says if its host has lately stalled, or had a full or reset link. [The journal](../suspects.md#honest-relays) has the numbers.

**Tests.** `TestSplitsAndFullOrFlappingLinksMakeNoHonestRelayASuspect`, `TestUnansweredQuestionsAndTimeoutsOnAPathThatWorksNameNobody`, `TestRelayThatKeepsExcusingItsLossesIsNamedAndNeverConfirmed` and `TestRelayThatDropsEverythingIsConfirmedThoughItPleadsOverload`.
