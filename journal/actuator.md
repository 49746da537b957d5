# The actuator's place

**Problem.** The example agent kept `lastSlot` in memory. It missed orders saved while it was down, obeyed one again after a restart if its host
replayed it, and silently dropped a late tally with a lower slot.

## Finding orders

| Option | Verdict |
| --- | --- |
| Store the host's cursor | Not built. A cursor is the host's word: one false cursor skips orders even after the host is cleaned. A first start has none, and a host outside the electorate reports nothing. |
| Walk back through each motion's `previous` | Not built. It is the opener's word, and a rogue opener can leave a round out. |
| Read all slots that can be in force, and follow for speed | Chosen. The manifest caps validity, so that is 1,800 slots by default, in four calls. |

The reading goes from new to old, so a superseded order is known as such before it is handed over. Tallies that the host calls expired are verified only if
an older order or an unknown slot lies before them. Believing the host there gives it nothing: it can withhold anyway.

A wrong guess: I first skipped any streamed result whose slot a listing had called empty. The scripted liar showed that this lets a host's word outrank
evidence. Now evidence is always judged. Another: tallies found expired were first closed for good, so a clock that was ahead for a moment lost an order. Now only
an order that has been begun can be closed.

## Never repeating

| Option | Verdict |
| --- | --- |
| One highest slot | Loses late tallies, and one round under clocks that ran ahead blocks all true ones. |
| Finished slots, dropped at expiry | A clock set back and a replay repeat an order. |
| Every finished slot for ever | 15 million entries a year for a busy authority. |
| Finished slots, with old neighbours joined into ranges | Chosen. It asks no clock. Joining the closest pair keeps the gap of a clock jump open. |

In the test, 6,000 orders with a five-year jump and its return stay within 640 records, and none is forgotten. What remains: once a record is part of a range it
no longer supersedes, and a range could close over a short clock jump if every other old gap is longer.

The file is JSON under a checksum, replaced whole. The hosts' embedded store would have needed its guards against damaged pages, for a few hundred records.

## An interrupted order that has expired

Handing it to the same function with one more flag would make the simplest program act on an expired order. Dropping it would hide equipment that is half way. So it goes to a second function.

## An interrupted order that has been overtaken

At first it was handed back the moment the file was read. But "restore" may have been saved during the crash, and "shed" then came back unmarked. It now waits for the first
reading of the slots, and at most 2 s, since the host may be down.

## Superseding with a wrong clock

A later slot first superseded only once its time had come by this clock, so that a round saved five years ahead could not outrank true orders. But after the clock
was set back by over 5 s, a late "shed" came unmarked after "restore". To the clock the two cases look the same.

| Option | Verdict |
| --- | --- |
| The higher slot always wins | One spoofed GPS signal would stop all orders on a subject for years. |
| Keep the highest time ever seen | The same, if this machine shared the wrong time. |
| The later order was handed over, and opened before the earlier expired | Chosen. It needs only signed times. It misses an order that expired before the later one opened, and seems in force again. |
| Walk back by each motion's `previous` | Chosen for that rest. A round from a jump ahead leads back past the true order, which its opener could not know. It cannot stand alone, since a standby may not know of a late round. |

## Tallies of the first release

They may last 366 days, which is 15.8 million slots, and the actuator read one hour. Cutting them to the cap would have changed what a released export means. An index on the host would be
incomplete just when it matters, on a new disk. Widening the usual reading would have put minutes of listings before each new order, at every start. So a second reader goes
back once, to where the voters say that history begins, and its place is stored. That place is the one thing in the state file that rests on the host's word.

## The kill test

Five hosts, five gateways and five bare actuators, with 2,500 messages a second. One run: 29 orders, 225 kills of gateways and actuators, 9 of hosts (intact, old and empty disks),
95 hand-backs, nothing missed or finished twice. Four longer runs, seeds 2 to 5, had 193 orders, 3,295 kills of agents and 141 of hosts, with the same result.
`.ci/check-actuator` takes three safeguards out:

| Without | The test says |
| --- | --- |
| the record of finished orders | one order was finished 9 times |
| the mark before acting | an order came twice with no mark |
| reading past slots | an order was missed |

The kills are SIGKILL, so they do not show that the syncs are needed.
