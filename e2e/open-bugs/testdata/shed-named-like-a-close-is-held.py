#!/usr/bin/python3
"""The gateways propose 'de-energize', and it is saved while one of them restarts. It is a shed, so it must be sent.
Control: the option is named 'trip'. NAME=trip-recloser tries another name."""

from gateway_mesh import CONTROL, RTU, Net, end, must, os, until, verdict

name = "trip" if CONTROL else os.environ.get("NAME", "de-energize")
net, meter, rtu = Net(), RTU("meter"), RTU("rtu")
net.gateways(
    lambda n: (
        meter.meter(n)
        + (rtu.breaker() if n == 4 else "")
        + f'[question.feeder]\npoint = "frequency"\noptions = ["{name}", "hold"]\nvote = [{{ below = 49.5, choose = "{name}" }}]\notherwise = "hold"\npropose = {{ below = 49.5 }}\n'
        + (
            f'write = [{{ device = "rtu", at = "coil 0", when = "{name}", value = 1 }}]\n'
            if n == 4
            else ""
        )
    )
)
end(net.gw[4])
meter.hertz(49.3)
must(net.saved, 30, "it is ordered")
net.gateway(4)
until(rtu.commands, 45)
net.log(4, 6)
verdict(rtu.commands(), f"in 45 s of sag the breaker got {rtu.commands()}. Alarms {net.alarms(4)}")
