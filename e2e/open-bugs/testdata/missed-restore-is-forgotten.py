#!/usr/bin/python3
"""Both stages are shed. The second stage's RTU is down until the restore has expired. A later, smaller sag is shed and restored. The second stage must then be closed, or still have its alarm.
Control: the later sag sheds both stages."""

import signal

from gateway_mesh import (
    CONTROL,
    RECLOSE,
    RTU,
    STAGE_1,
    Net,
    must,
    restore,
    say,
    shed,
    sleep,
    verdict,
)

net, meter, first, second = Net(), RTU("meter"), RTU("first"), RTU("second")


def settings(n):
    rtu, row = {3: (first, STAGE_1), 4: (second, STAGE_1.replace("30", "60"))}.get(n, (None, ""))
    return (
        meter.meter(n)
        + (rtu.breaker() if rtu else "")
        + shed(row)
        + restore(RECLOSE if rtu else "", "{ above = 49.9 }")
        + 'valid_for = "10s"\n'
    )


net.gateways(settings)
meter.hertz(48.5)
must(lambda: first.read("coil", 0) and second.read("coil", 0), 30, "the gateways shed")
sleep(3)
second.p.send_signal(signal.SIGSTOP)
sleep(3)
meter.hertz(50.0)
must(lambda: not first.read("coil", 0), 30, "the gateways restore")
sleep(13)
second.p.send_signal(signal.SIGCONT)
sleep(4)
say("alarms of the second stage", net.alarms(4))
assert second.read("coil", 0) and net.alarms(4)
meter.hertz(48.5 if CONTROL else 49.3)
must(lambda: first.read("coil", 0), 30, "the gateways shed again")
sleep(3)
meter.hertz(50.0)
must(lambda: not first.read("coil", 0), 30, "the gateways restore again")
sleep(12)
net.log(4, 10)
is_open = second.read("coil", 0)
verdict(
    not is_open or net.alarms(4),
    f"the second stage is {'open' if is_open else 'closed'}, got {second.commands()}. Alarms {net.alarms(4)}",
)
