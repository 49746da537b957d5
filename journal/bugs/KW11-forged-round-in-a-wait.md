# KW11: a host that could not know that a handover had ended called a forged round saved

State: fixed

Known from the threat model. A model-made review showed that it has a fix.

**How it showed.** A handover ends, and a voter of both terms is cut off from it. An intruder with a quorum of the former voters' keys has that voter commit to a forged round. Actuators that had not seen the handover obeyed it.

**Cause.** A replaced term's word stood if it held a third of the newest electorate. That third includes an honest voter, but not one who must know of the start.

**Fix.** The word stands only if it holds a quorum of each later term, so it shares an honest voter with whoever signed that term's start. Such a voter now signs nothing more in the old term, even if it missed the stop.
A third is still enough to *show* the tally, marked `unconfirmed`. `actuator.Config.Unconfirmed` hands those over, so that a gateway can make a shed that its own meter asks for.

**Tests.** `TestCutOffVoterThatStaysHelpsNoFormerQuorumToAnOrder`, `TestVoterThatHasSignedAStartCommitsToNothingLaterInTheOldTerm` and `TestTallyOfAWaitIsNoOrderIfATermInBetweenHasOtherVoters`. The gateway's part is `TestUnconfirmedOrderShedsOnlyWhatTheOwnMeterAsksForAndClosesNothing`.

**Cost.** While a handover waits for new voters that are away, its tallies are no orders, and hosts page: [PA2](PA2-order-loses-force-in-a-queue.md). Six tests of orders in a wait now use a wait in which the voters stay.
The opener waits an eighth of a period for the voters that stay, and half of the time left at most.

**Failed attempts.** The first rule of [FR1](FR1-no-order-while-a-handover-waits.md) wanted only trusted keys, and the second a third of the newest electorate.
The review's rule, a quorum of the newest, misses a term in between that has other voters.

`publish` refuses a manifest whose new term has no quorum without the hosts that it adds, since that wait would now stop orders: `TestHostsThatAManifestAddsTakeOverNoAuthorityByIt`.
