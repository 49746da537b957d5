#!/usr/bin/python3
"""A sag orders 60 while the RTU is down, and ends. A later sag orders 30, which takes. Nothing is wrong then, so nothing may page.
Control: the RTU is up for the first sag."""

from gateway_mesh import CONTROL, RTU, Net, must, shed, sleep, verdict

net, meter, rtu = Net(), RTU("meter"), RTU("rtu")
net.gateways(
    lambda n: (
        meter.meter(n)
        + (rtu.breaker() if n == 4 else "")
        + shed(
            '{ device = "rtu", at = "holding 0", type = "uint16" }' if n == 4 else "",
            more='valid_for = "8s"\n',
        )
    )
)
if not CONTROL:
    rtu.kill()
meter.hertz(48.5)
must(net.saved, 30, "60 is ordered")
meter.hertz(50.0)
sleep(15)
if CONTROL:
    rtu.by_hand("holding", 0, 0)
else:
    rtu.start()
sleep(3)
meter.hertz(49.3)
must(lambda: rtu.read("holding", 0) == 30, 30, "30 is written")
sleep(15)
net.log(4, 8)
verdict(
    not net.alarms(4),
    f"commands {rtu.commands()}. Alarms {net.alarms(4)}. {len(net.saved())} rounds",
)
