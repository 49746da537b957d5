#!/usr/bin/python3
"""Two gateways on one machine obey the same orders. The writer hangs, a shed is ordered, and the writer is killed. The standby must shed while the sag lasts.
Control: the coil has been shed once before."""

import signal

from gateway_mesh import CONTROL, RTU, STAGE_1, Net, end, must, say, shed, sleep, until, verdict

net, meter, rtu = Net(), RTU("meter"), RTU("rtu")


def settings(n, mine):
    return (
        meter.meter(n)
        + (rtu.breaker() if mine else "")
        + shed(STAGE_1 if mine else "", more='valid_for = "15s"\n')
    )


net.gateways(lambda n: settings(n, n == 4))
end(net.gw[3])
net.gateway(3, settings(3, True))
must(lambda: net.health(3).get("host_up") == 1, 20, "the standby is up")
sleep(2)
if CONTROL:
    meter.hertz(49.3)
    must(rtu.commands, 30, "a shed")
    sleep(4)
    meter.hertz(50.0)
    sleep(18)
    rtu.by_hand("coil", 0, 0)
rounds = len(net.saved())
net.gw[4].send_signal(signal.SIGSTOP)
meter.hertz(49.3)
must(lambda: len(net.saved()) > rounds, 30, "it is ordered")
sleep(3)
end(net.gw[4], signal.SIGKILL)
say("the writer is killed")
until(lambda: rtu.read("coil", 0), 40)
net.log(3, 8)
verdict(
    rtu.read("coil", 0),
    f"commands {rtu.commands()}. Alarms {net.alarms(3)}. {len(net.saved())} rounds",
)
