#!/usr/bin/python3
"""An operator sheds. A gateway's agent, on another host, proposes to restore under an id that does not begin with auto/. It must be held back.
Control: the id is as a gateway makes it."""

from gateway_mesh import (
    CONTROL,
    RECLOSE,
    RESTORE,
    RTU,
    SHED,
    STAGE_1,
    Net,
    must,
    q,
    restore,
    say,
    shed,
    sleep,
    verdict,
)

net, meter, rtu = Net(proposers=(1, 2)), RTU("meter"), RTU("rtu")
net.gateways(
    lambda n: (
        meter.meter(n)
        + (
            rtu.breaker() + shed(STAGE_1, None) + restore(RECLOSE)
            if n == 4
            else shed("", None) + restore()
        )
    )
)
meter.hertz(49.3)
sleep(0.5)
net.order("storm-41", SHED, "30")
must(lambda: rtu.read("coil", 0), 5, "it sheds")
meter.hertz(50.0)
sleep(1)
say(
    q(
        "propose",
        "main",
        "auto/restore/x/for:0" if CONTROL else "x",
        "--as",
        "g2",
        "--dir",
        "s2",
        *RESTORE,
    ).stdout.splitlines()[0]
)
sleep(2)
net.log(4, 5)
verdict(
    rtu.read("coil", 0) == 1, f"the breaker got {rtu.commands()} (0 closes). Alarms {net.alarms(4)}"
)
