# Large sites on long lines

**Problem.** [JF1](bugs/JF1-mqtt-reconnect-holds-up-trips.md) and [JF2](bugs/JF2-large-mqtt-shed-drops-its-own-connection.md). All figures are for a round trip of 600 ms. Rejected options were reasoned about, and not built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Subscribing | Many topics in a request: a broker does not announce how many it takes | One in each, in waves that double while they are answered quickly |
| The probe before a command | One each: 500 commands at 20 at once would need 30 s, an order's whole life | The answer that made room for the command counts as its probe |
| A gateway that is no proposer | Renewing every order while the sag lasts: it repeats trips that nothing confirms | It tells the shed's proposers by a message. They and the voters go by their own meters |
| Polls between trips | None until all trips have left: no breaker would earn a permit | They still take turns |

**Found on the way.**

- An MQTT close named an expiry 5 s after it had joined the queue, which may take 15 s. It now counts from its turn.
- A command just before its order's end was given less than a round trip, and cost the connection. It is now left to the next order.
- With many Modbus blocks all positions are stale, so each new order tripped again what the last had tripped. An accepted trip now counts for its whole event, until the breaker reads closed.

| Site | All open after | Clock |
| --- | --- | --- |
| 500 relays behind mosquitto 2.0.11, after a reset, or a restart of the broker or the gateway | 18.5 s each, looked at once a second | real, one run |
| 100 breakers of one DNP3 outstation, gateway just started | 195 s, 7 orders | fake |
| 100 of one Modbus unit, contacts apart | 131 s, 5 orders | fake |

**Left.** DNP3 and Modbus send one control in a request, and their set-up takes the polls' turns. If every proposer of a shed has died, no other hears that it is unfinished. An unfinished restore is asked for again only by a proposer.
