# DNP3

## The problem

The RTUs and control centres of US utilities speak DNP3, and the gateway spoke only Modbus and MQTT. Neither of those has a select before an operate, or says that a reading is stale.

| Option | Verdict |
| --- | --- |
| Link dscsystems/go-dnp3 | It has both roles, and the GPL. Its programs are peers in tests. Its source was not read for this code |
| otfabric/go-dnp3, nblair2/go-dnp3 | Neither could be installed. The second has only frames |
| Our own subset | Chosen. It was written from memory of the protocol, without the standard's text, and checked against the peer and tshark |

## What counts as a fresh reading

The gateway acts on a position that is at most 2 s old. The first two options were rejected by reasoning, and not built.

| Option | Verdict |
| --- | --- |
| Poll only events, and take an empty answer as "nothing has changed" | A point in no event class would look fresh for ever. A dead band hides a slow sag |
| Take an event as a reading if its time is recent | That rests on the RTU's clock, and many events have no time |
| Read present values with the events, in one request | Chosen. It costs 1 byte for a contact and 5 for a float, in each poll. A reading is dated by when its request left |

Events still matter: a crew may close and open a breaker between two polls. So a contact's event that differs from its present value reaches the gateway as a sample with no time, which counts as a change and never as a reading.

## Other choices

- **A select is not the command.** If it fails, the gateway is told that nothing was sent, so a close is not spent. The order's life is checked again before the operate.
- **Sequence numbers have four bits.** An answer that is 16 requests late would pass for a new one, so a connection ends after 14 unanswered requests to one outstation. Without that, `TestALateAnswerIsNoReading` takes an old frequency as fresh.
  A terminal server that keeps so late an answer for the next connection defeats this.
- **A bad frame does not end the connection.** Noise on a serial line comes through a terminal server, and other outstations share the connection.
- **The outstation has a queue for each kind of point.** With one queue, a restless measurement would push out a breaker's event.
- **The outstation has no timer for stale points.** It ages a point when that is read or set, and dates the event by when it went stale.

## What went wrong

- The master first made one step of its start in each poll. With a poll every hour, the peer was never invited to report. The tests against our own outstation, at 200 ms, had passed.
- A master's first frame on a connection ended its other one, even if that was the newer. A late direct operate on an abandoned connection was carried out by the test RTU.
- The tests' terminal server hung up when an idle RTU behind it did, which failed 2 of 30 runs. A serial unit cannot do that. It was mended, with the same assertions, and passed 400.
- On a slow machine tshark called a sound, empty response malformed. It had failed to join an earlier fragment whose last segment's number had wrapped round to 0, and mixed its remains in 64 segments later. A fast run ended before that. Our fragments now begin at 0 where they would wrap.
- A check expected tshark to see our restart flag while the peer's master read us, and it never did. That master writes to clear it, seemingly before its first read. The check now looks for that write and for the class 1 flag, and our restart flag is tested only by our own code.

Of 18 rules that were broken on purpose, the tests noticed 15. Three cases were added, and they notice all.

## Figures

Medians of three runs, on two cores of an AMD EPYC machine with a load of over 120. Both ends are in one process, over loopback TCP, and every value is checked.

| Points | A poll | A select and operate | The same, among polls with no pause |
| --- | --- | --- | --- |
| 1 | 33 µs, 2.6 kB allocated | 65 µs | 103 µs |
| 1,000 | 791 µs, 344 kB | 67 µs | 182 µs |

The line is the limit, and so nothing was tuned. A poll of 1,000 floats is about 5.9 kB: 0.5 ms at 100 Mbit/s, and 6 s at 9,600 baud.
