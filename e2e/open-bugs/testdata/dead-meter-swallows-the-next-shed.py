#!/usr/bin/python3
"""G-06, G-10, and 'whatever it voted itself'. One gateway's meter is dead. A sag is shed over MQTT, ends, and the order expires. A second sag is ordered: the device must get it, or an alarm must page.
Control: the meter works."""

from gateway_mesh import CONTROL, RTU, Broker, Net, must, now, shed, sleep, verdict

net, meter, broker = Net(), RTU("meter"), Broker()
got = broker.subscribe("breaker/trip")
ROW = '{ device = "broker", at = "breaker/trip", at_least = 30, value = 1 }'
net.gateways(
    lambda n: (
        meter.meter(n)
        + (broker.toml() if n == 4 else "")
        + shed(ROW if n == 4 else "", more='valid_for = "10s"\n')
    )
)


def hertz(hz):
    meter.hertz(hz, hz, hz, hz if CONTROL else 0)


hertz(49.3)
must(got, 30, "the first sag is shed")
sleep(2)
hertz(50.0)
sleep(20)
rounds, second = len(net.saved()), now()
hertz(49.3)
must(lambda: len(net.saved()) > rounds, 30, "the second sag is ordered")
sleep(12)
net.log(4, 8)
print(*net.saved(), sep="\n")
pages = [a for a in net.alarms(4) if a[0] != "unconfirmed"]
verdict(
    any(c[0] > second for c in got()) or pages,
    f"second sag at {second}; the device got {got()}. Alarms {net.alarms(4)}",
)
