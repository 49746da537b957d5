#!/usr/bin/python3
"""One of four voters is dead. Another restarts during a round, with its disk. Later rounds are saved, but that one is neither saved nor failed a minute later.
In the control no voter is dead."""

import time

from cut_mesh import CONTROL, main, names, need, ring, state


def play(net):
    hosts = names(4)
    net.links = ring(hosts) + [("h0", "h2")]
    net.electorate(hosts, hosts, ["h0"])
    net.boot()
    net.vote(*hosts, option=lambda host, motion: time.sleep(0.6) or "shed")
    net.save("h0", "first")
    if not CONTROL:
        net.stop("h3")
    time.sleep(3)
    slot = need(net.propose("h0", "order").get("slot"), "no round was opened")
    time.sleep(0.2)
    net.stop("h2")
    net.start("h2")
    net.ready("h2")
    time.sleep(4)
    later = net.save("h0", "later")
    now = state(net.outcome("h1", slot, 60) or net.read("h1", slot))
    return now not in ("SAVED", "FAILED"), f"slot {later} is saved, and slot {slot} reads {now}"


main(play)
