# GV1: An old row that sheds under an unknown name is held back after the upgrade

State: fixed

Found by a model's reading of the converter, and shown by tests of version 4 on today's bench. It is the cost of keeping [NG2](NG2-close-named-like-a-shed-is-repeated.md) fixed.

- **How it shows.** A file of version 4 has no `propose` table, and a lone row for an option such as `stage-a`. Version 4 sent it for gateways' proposals. Now those are `held_back`, and `needs_settings` pages from the start.
  An operator's order still goes, once. If the option has several such rows, the operator must name each breaker.
  Proposals are held back too for stages on one register whose values follow neither the list of options nor numbers in their names.
- **Cause.** Such a row looks just like a lone `end-shed` or `on`, which closes. The converter first took all of them for trips. A test then counted a command every 2 s for a whole order.
- **Fix.** An option such as `trip-2`, or `stage-a` of a question that is named `shed`, is a guessed trip: once in an event.
  An operator sends either of two opposite rows on one contact.
- **Plain coils after a start.** A coil that was never seen to hold may be a pulse, and was never tripped for an order from before the start. Now it is, if the last process stopped in good order with no standby,
  and a stamp shows that its state is no copy. The state of version 4 counts too, since that release recorded each command first.
- **The upgrade stops, and not the shedding.** `check` used to call such a file sound. It now exits 1. The playbooks run the new package's `check` on each gateway's file before they install anything,
  so the machine stays on version 4 until the row has `closes`, or its level `sheds`.
- **What that left, and why no gateway can mend it.** Each case has a twin that differs in nothing that the gateway can read, and in which the same command does harm. Both page.
  - After an upgrade by hand, past `check`, such a row is held back. Its twin is wired to the close coil. The contact's usual reading does not tell them apart, since a crew may have had the breaker open all along.
    Nor does a falling frequency, on which a reserve feeder closes.
  - A breaker with no position is not tripped in an event that began before a kill, a boot or a new state, even by that event's later orders. In its twin the pulse has left, and a second one toggles the breaker shut.
    Only a record before each pulse would tell, and a shed waits for no disk. `TestLowerBoundShedsWhatAllWhoVotedAskFor` met this once, when one of its gateways started late. It now declares its breakers.
- **Built and taken out.** As in version 4, gateways' proposal sent a lone row once unless its name or its votes spoke against it, and stages on a register went by the order in the proposal's id. That passed the test below.
  A model-made second reading showed that any proposer can choose such an id, and so close a breaker with no permit.
- **Not chosen.** A stamp without the file's change date lets a backup of a stopped gateway repeat a pulse.
- **The end.** The gateway no longer runs `write` rows. Staging converts them, and refuses a file whose shed would be held back, so that the old gateway stays. A breaker with no position pages until it is given one.
- **Tests.** `TestGatewayGuessesAtNoOldRow`; `TestStagingChangesNothingUnlessTheGatewayWouldStartAndShed`; `.ci/check-gateway-files`; `TestNoNameLetsACloseGoAgainWhenAnOlderStateReturns`; `TestPlainCoilIsTrippedOnceInAnEventThroughCleanStops`.
