#!/usr/bin/python3
"""docs/history.md, "A slot that cannot close ... holds up nothing else". h3 is dead, and h2 restarts in a round. Three more rounds are saved.
Trigger: `archive` runs on h0, which opened the round. Control: on h1."""

import re
import threading
import time

from cut_mesh import CONTROL, main, names, need, state


def play(net):
    H = names(4)
    net.links = [(a, b) for a in H for b in H if a < b]
    net.electorate(H, H, ["h0"])
    net.boot()
    net.vote(*H, option=lambda h, m: None if m["id"] == "stuck" and h == "h2" else "shed")
    at = "h1" if CONTROL else "h0"

    def archive():
        return net.q("archive", "archive", "--dir", at, check=False)

    threading.Timer(
        6, archive
    ).start()  # Settles the empty slots, which h2's restart would leave `catching up`.
    for i in range(10):
        net.save("h0", f"before-{i}", validForMs=1)
    net.stop("h3")
    x = int(net.propose("h0", "stuck", validForMs=1)["slot"])
    time.sleep(0.4)
    net.stop("h2"), net.start("h2"), net.ready("h2")
    for i in range(3):
        last = net.save("h0", f"after-{i}", validForMs=1)
    time.sleep(5)
    need(state(net.read("h1", x)) == "OVERDUE", "the slot is not overdue")
    for wait in 35, 30, 30:
        time.sleep(wait)
        a = archive()
        text = (a.stdout + a.stderr).strip()
        net.say(a.returncode, text)
        if int(re.search(r"up to slot (\d+)", text)[1]) >= last:
            return False, f"the archive on {at} has gone past the slot, and holds the later rounds"
    need(f"stopped at slot {x}" in text, "it stopped at another slot")
    return (
        True,
        f"100 s after its deadline, `archive` on {at} still stops at slot {x}, and holds none of the later rounds",
    )


main(play)
