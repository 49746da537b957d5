#!/usr/bin/python3
"""Under a network's first manifest, an operator sheds. A gateway's agent on the same host proposes to restore, by hand. It must be held back.
Control: a second manifest is in force, so motions name their agents."""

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
    shed,
    sleep,
    verdict,
)

net, meter, rtu = Net(), RTU("meter"), RTU("rtu")
if CONTROL:
    net.manifest()
writer = rtu.breaker() + shed(STAGE_1, None) + restore(RECLOSE)
net.gateways(lambda n: meter.meter(n) + (writer if n == 4 else shed("", None) + restore()))
meter.hertz(49.3)
sleep(0.5)
net.order("storm-41", SHED, "30")
must(lambda: rtu.read("coil", 0), 5, "it sheds")
meter.hertz(50.0)
sleep(1)
q("propose", "main", "x", "--as", "g1", "--dir", "s1", *RESTORE)
sleep(2)
held, said = rtu.read("coil", 0) == 1, f"the breaker got {rtu.commands()} (0 closes)"
net.order("all-clear", RESTORE, "restore")
must(lambda: rtu.read("coil", 0) == 0, 5, "the operator restores")
verdict(held, said)
