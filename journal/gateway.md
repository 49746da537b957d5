Replaced by [gateway-outputs.md](gateway-outputs.md): voters no longer abstain, an event can have several orders, and the libraries have changed.

# One order for one event

**Problem.** An authority has several proposers so that one may fail. All see the same sag within milliseconds, on different hosts, and a host can
recognise a repeated id only among the rounds that it knows.

| Option | Verdict |
| --- | --- |
| One id for all, made from the time | Gateways on either side of a boundary differ, and a host with an empty disk forgets the id. |
| One gateway proposes, and the others wait their rank | A dead first proposer then costs the wait in the very event, and a slow one still gives two orders. |
| Each proposer remembers its own event | A standby that was down during the order asks again. |
| Voters remember the event, and outputs pass over a twin | Chosen. |

None of the first three was built. Voters abstain on an automatic motion while an event that has had its order lasts. That leaves the round which opens before they
know of the first. For it, each gateway has two signed facts: this round's opening and the last order's expiry. So the output decides by those, with no clock.

The memory of an event ends after an hour. Otherwise gateways that were all down during a recovery would refuse the next sag for as long as it lasted.

A tally for the choice that asks for nothing is no order. If it were, a proposer with a bad meter would use up the event before the sag had reached the others.
That is why a question has one `propose` table: a second one, for restoring with an amount of 0, would ask for ever on a healthy grid.

## Libraries

simonvetter/modbus has both a client and a server. Eclipse's paho.mqtt.golang speaks MQTT 3.1.1, which field brokers all take. Its own reconnecting sends unconfirmed
messages again, perhaps after their order has expired, so the gateway makes a clean client for each connection.

A Modbus device gets one connection, since small RTUs allow few. At first every request in its queue waited for a timeout of its own, so ten health points on a silent
device could hold an order for 10 s. Now those that waited share the failure.
