#!/usr/bin/python3
"""An operator sheds two feeders for 5 minutes, and restores feeder 2 only. Feeder 1's coil then drops, as when its RTU reboots. That must be mismatched.
Control: no partial restore."""

from gateway_mesh import (
    CONTROL,
    RECLOSE,
    RTU,
    SHED,
    STAGE_1,
    STAGE_2,
    Net,
    must,
    restore,
    say,
    shed,
    sleep,
    until,
    verdict,
)

net, meter, rtu = Net(), RTU("meter"), RTU("rtu")


def settings(n):
    mine = n == 4
    return (
        meter.meter(n)
        + (rtu.breaker() if mine else "")
        + shed(f"{STAGE_1}, {STAGE_2}" if mine else "", None, 'valid_for = "5m"\n')
        + restore(RECLOSE if mine else "")
        + restore(RECLOSE.replace("coil 0", "coil 1") if mine else "").replace(
            "question.restore", "question.restore2"
        )
    )


net.gateways(settings)
meter.hertz(48.5)
sleep(1.5)
net.order("shed", SHED, 60, "5m")
must(lambda: rtu.read("coil", 0) and rtu.read("coil", 1), 20, "both are shed")
meter.hertz(50.0)
sleep(3)
if not CONTROL:
    net.order("feeder-2", ("--body", "restore2", "--options", "restore,hold"), "restore")
    must(lambda: not rtu.read("coil", 1), 20, "feeder 2 is restored")
sleep(2)
rtu.by_hand("coil", 0, 0)
say("feeder 1 closes by itself")
until(lambda: net.alarms(4), 15)
net.log(4, 6)
verdict(net.alarms(4), f"commands {rtu.commands()}. Alarms {net.alarms(4)}")
