#!/usr/bin/python3
"""An operator orders 'end-shed', which closes. Protection trips the breaker. The state folder is put back from a copy. The breaker must not be closed again.
Control: the option is named 'close'."""

import shutil
import subprocess as sp

from gateway_mesh import (
    CONTROL,
    RTU,
    TRIP_AND_CLOSE,
    Net,
    end,
    feeder,
    must,
    os,
    say,
    sleep,
    verdict,
)

name = "close" if CONTROL else os.environ.get("NAME", "end-shed")
net, meter, rtu = Net(), RTU("meter"), RTU("rtu")
net.gateways(
    lambda n: (
        meter.meter(n)
        + (rtu.breaker() if n == 4 else "")
        + feeder(TRIP_AND_CLOSE if n == 4 else "")
        .replace('"open"', '"shed"')
        .replace('"close"', f'"{name}"')
    )
)
ask = ("--body", "feeder", "--options", f"shed,{name},hold")
meter.hertz(49.3)
sleep(1)
net.order("a", ask, "shed")
must(lambda: rtu.read("discrete", 0), 15, "it opens")
meter.hertz(50.0)
sleep(3)
sp.run(["cp", "-a", "g4/state", "copy"], check=True)
net.order("b", ask, name)
must(lambda: not rtu.read("discrete", 0), 15, "it closes")
sleep(3)
rtu.by_hand("discrete", 0, 1)
say("protection trips")
sleep(1)
end(net.gw[4])
shutil.rmtree("g4/state")
sp.run(["cp", "-a", "copy", "g4/state"], check=True)
net.gateway(4)
sleep(10)
net.log(4, 6)
verdict(
    rtu.read("discrete", 0), f"commands {rtu.commands()} (coil 21 closes). Alarms {net.alarms(4)}"
)
