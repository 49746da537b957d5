# What a close rests on

Model-run tests of version 5 showed 16 wrong or repeated closes at the gateway, and as many missed orders. Nearly all had one of three causes: another's word was taken unchecked, a reading was older than what it was to show, or a gap was taken for quiet.
`mayClose` in `switchgear/close.go` is the one predicate, and is asked before each packet.

## The gateway's own meter

Voters check for a sag when they vote, and a close may leave 30 s later. So the breaker's gateway asks its own meter too, and an unread one makes the close wait.
Trusting the voters for an unread meter was the old rule for steps, and gave [XD8](bugs/XD8-renewal-closes-in-a-sag.md).

A restore that no person timed also waits for `clear_for` after a sag that began since its vote. Otherwise it would close at 49.51 Hz in a sag that hovers.
A level goes by its own question alone, and an operator may lower it as far as the meter asks.

The cost is that a dead meter bars every close of shed load at that gateway, also by hand. SCADA's own line still closes.

## A reserve once in a sag

| Whose word ends a sag | What is wrong with it |
| --- | --- |
| The proposer's | One that was blind, or has a wrong clock, must assume a new sag |
| The voters', who would refuse a false date | Voters that had seen different gaps would then block a shed |
| The gateway's own meter alone | One that reads a little high sees a calm while the fleet sees a sag |
| Both the proposer's and the own meter's, or a saved restore | Chosen. A gateway that slept through the calm pages, and does not close |

Every earlier order for the reserve counts as a close, unless this very process knows that it sent none.

## When an order is done

Only a reading taken after the order, and after the last command has shown or had its time, ends an order.
A device that reports only changes gives none. Waiting for one would miss a shed behind a contact that has gone silent, so a breaker is tripped once after `confirm_within`, and no alarm is raised while its last reading fits.

A wrong guess: hiding the reading during the gateway's own close looked like the simplest fix for [XG20](bugs/XG20-shed-during-own-close.md). But the close itself needs that reading between its select and its operate.

## Gaps in the watch

With no counter, a failed poll, a restart or silence ends a permit. Silence counts from `max_age` plus `confirm_within`, and not from `max_age`, since a neighbour's command may hold a shared line for that long.

Moves in the first 0.25 s after the contact opens are bounce. All of `confirm_within` was rejected for that, since a recloser can close onto a fault and trip again within it.

A lockout that has been set, or unread for 10 s, since the shed bars every restore that no person has ordered since.
A wrong guess was that counting gaps before a step would undo what a counter is for. A counter vouches for the breaker, and says nothing of its lockout ([CD3](bugs/CD3-rotation-closes-after-an-unread-lockout.md)).

## What the seeded test finds

`TestNoSagHasLoadPutBackOrAReserveClosedTwice` ran on 100 seeds with one fix out at a time. It failed on 17 for XG2, 4 for XG5 and 100 for XG17. With a device that does not ask again before its operate, as in ZS2, it failed on 8.
`.ci/check-actuator` plants those four.

On the 10,000 seeds from 500,000, it and `TestBreakerIsClosedOnlyIfAShedOpenedItAndMissesNoOrderInSilence` found [CD1](bugs/CD1-slow-write-lowers-a-level.md) and [CD2](bugs/CD2-plain-coil-confirms-anothers-shed.md).
With those mended, all four seeded tests of the gateway pass the 10,000 seeds from 600,000. The judge excuses no switching in a gap of the readings.
