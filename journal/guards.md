# No automatic close unless the file names its guards

Four ways to a wrong close were filed as limits: [BS4](bugs/BS4-takeover-pulses-again.md), [GW6](bugs/GW6-restart-ignores-the-counter.md), [K6](bugs/K6-gateway-with-no-meter-sees-no-sag.md) and [K5](bugs/K5-two-closers-on-two-machines.md).
In each, a running gateway cannot tell the safe run from the unsafe one. But its file shows the equipment that allows both. So the file must name the guard, or waive it in so many words.
The rule is `Missing.bars` in `switchgear/guards.go`. Nothing here was timed.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which closes need a sag meter | Every restore. `check` cannot know whether a gateway will get steps, and a question's restore can also be carried out after a sag has begun | Steps alone |
| Which meter counts | One whose question says `local = false`. So every file of version 6 needs that key | Any that is not marked local. It may be for oil |
| Levels | They need no guard. Two gateways that lower one write the same number | |
| Where the converted file goes | In place, with no key that version 6 lacks. The old gateway may restart between staging and its replacement | A second file that only the new gateway reads. An edit of the one that the manual names would then do nothing |
| How a missing key pages | `needs_settings`, now a page and no ticket, and `held_back` at the restore | `differs`, which reaches the dispatcher's host with no Prometheus. That was built first. But a dispatcher's host sheds nothing at a gateway that differs |
| The waiver of a counter | In the gateway's file | In the feeder table. A cell that already says "none" would become a waiver |
| The state of versions 2 to 4 | The gateway still reads it. The old gateway writes it until it stops, so staging cannot convert it | |

A key for the closer's machine was built too, against one agent's credential on two machines. It was taken out: a gateway reaches only a host on its own machine.

## Permits

A key is added by a restart, and that ended a permit in three ways.

- **The breaker's inputs had changed.** To add a counter or a lockout is now no change.
- **A restore had been ordered before the start,** so another process might have carried it out. The permit now keeps the date of the newest restore that came while a guard was missing.
- **No counter vouched for the gap.** A permit whose file lacked a guard and a counter now outlasts a restart of up to 10 s, and is counted from the first reading.

The last has a cost. Nothing shows a close and a trip from before the counter was first read, between two polls or within that restart. The other choice was to leave every such breaker to be closed by hand.

## Found on the way

A counter that was named and could not be read guarded nothing: the restore closed. One that came back later was taken at its word.
Now a restore needs a count from the time of the trip, and a present one: `TestCounterThatCannotBeReadGuardsNothing`.

Only a gateway on an unconverted file refused a stage whose proposers rank it the other way round. Now any that only obeys does, if the deeper stage would shed less there and nowhere more.
