# Slow, busy and faulty devices

## The problem

Mock devices with the habits of real ones showed these at e5688a2.

| Habit | What happened | Now |
| --- | --- | --- |
| Deaf for 20 ms after each reply | breakers missed their trips | four open within 0.7 s of the sag |
| 100 ms a request, and 32 status bits | half of the votes abstained | none of 40 |
| Exception 6 at every third poll | no proposal | it proposes |
| A broker names an authentication method | the process panicked | it goes on |
| A message of 100 MB, a host's reply of 300 MB | read into memory | peaks of 19 and 21 MB |

## Modbus

**The pause is measured.** A setting alone is no safe default, since the first sign of its lack is a lost trip.

- A fixed pause of 50 ms for all would cost 16 trips 0.8 s on a device that needs none, and fail one that needs more.
- Raising the pause at each timeout blames haste for dead registers and noise, and never comes down.
- So one read is made twice, 0, 25, 50 and up to 400 ms apart, until both are answered. Each measurement starts from 0, so noise does not add up.
  Its cost is a timeout for each wrong step, and a command can wait that long. It is repeated only after a miss, and once a minute at most.

**Only adjacent points are joined.** Reading across gaps would save more, but some registers clear when they are read. For scattered points, lanes help instead:
polls that vote, other polls and read-backs take turns. With 100 scattered bits at 100 ms each, the frequency stays fresh. The bits cannot.

**A probe reads input 0, and not the output.** A device that takes a read for a command would trip at the gateway's start. The output is the last resort, for one that ignores all else.

**Wrong guess:** hanging up after each probe, so that a standby leaves a device's only connection to its writer. A command then met a device that had not yet freed that connection,
which the test of that habit showed. The connection stays. A writer that is locked out now shows a dead link before any order.

## MQTT

The library's client reads a packet of any size, and panics in its own goroutines, where nothing can recover. A filter in front of it would have to know every answer that it cannot take.
So the session is ours, in 250 lines, and the library only packs and unpacks. Messages are now passed on in the reader's goroutine, which also removed a sleep from the vigil.

A message over the limit is skipped. Ending the connection would be simpler, but a retained one would end every new connection too, and with it all commands.

## The health server

Its library closed the connection on a bad count or an unknown function. With the framing that the client has anyway, answering by the specification took as many lines as the library's callbacks.

## The Go library

Errors that waiting cannot cure are listed, and all others are retried. The reverse was rejected: a broken connection surfaces under many codes, and one that was missed would end an agent at its host's restart.
An expired certificate counts as incurable, since it needs a person.
