# CS7: an order shed two or three times its amount when contacts were slow

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **Steps.** Contacts lag their breakers by 3.5 or 6 s, and meters do not. Order 12 MW.
- **How it showed.** 24 or 36 MW went off. After 90 s, 18 MW were still off, and nothing needed attention.
- **Cause.** A gateway raises `missed` after `confirm_within`, and the desk took any alarm for a failed trip. It also called no surplus a concern if stages would bring it back.
- **Fix.** A trip that its meter shows is still withdrawn at the alarm, but is not made up for until 10 s have passed. An order whose last trips have proved needless needs attention until the surplus is back.
- **A failed attempt.** Leaving the trip in force for those 10 s brought CS1's wrong close back on real hosts. The gateway repeats a trip every 2 s, so a crew's opening after 8 s earned a permit.
- **Cost.** A stuck breaker whose load goes for another reason is replaced after 10 s, and not 3. With no meter, a contact that is slower than `confirm_within` still looks like a stuck breaker, and is made up for. A contact that shows the trip later than `confirm_within` after its last repeat [earns no permit](CS1-lost-load-earns-a-permit.md), so its feeder is closed by hand.
- **On real hosts.** 12 MW go off at either lag. At 3.5 s the restore closes both feeders. At 6 s they have no permit, read `failed to close` and need attention.
- **Tests.** `TestTripThatItsMeterShowsIsNotReplacedForItsGatewaysAlarm`, `TestTripsThatTakeAfterTheyWereMadeUpForNeedAttentionUntilTheSurplusIsBack`, and the control `TestStuckBreakerWhoseLoadHasGoneIsStillWithdrawnAndReplaced`.
