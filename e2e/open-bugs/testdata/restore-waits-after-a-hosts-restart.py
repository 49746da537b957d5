#!/usr/bin/python3
"""One of five voters is down, and the writer's host is restarted during a sag. The close must follow the saved restore within 3 s.
Control: the host is not restarted."""

from gateway_mesh import (
    CONTROL,
    RECLOSE,
    RTU,
    STAGE_1,
    Net,
    end,
    must,
    now,
    restore,
    shed,
    sleep,
    verdict,
)

net, meter, rtu = Net(n=5), RTU("meter"), RTU("rtu")
healthy = "{ above = 49.9 }"
writer = rtu.breaker() + shed(STAGE_1) + restore(RECLOSE, healthy)
net.gateways(lambda n: meter.meter(n) + (writer if n == 4 else shed() + restore("", healthy)))
sleep(4)
end(net.host[5])
meter.hertz(49.3)
must(rtu.commands, 10, "it sheds")
sleep(2)
if not CONTROL:
    end(net.host[4])
    net.start(4)
    net.ready(4)
sleep(2)
meter.hertz(50.0)
must(lambda: "restore" in str(net.saved()), 15, "a restore is saved")
saved = now()
must(lambda: rtu.read("coil", 0) == 0, 30, "it restores")
late = now() - saved
verdict(late < 3, f"the close came {late:.1f} s after the restore was saved")
