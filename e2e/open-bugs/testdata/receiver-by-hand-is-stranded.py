#!/usr/bin/python3
"""The voter s1 is down for repair, and s6 holds a message for its agent. Manifest 2 retires s6. The operator installs it on s1, and starts that.
Right: s1 links again. Control: he starts s1 without it, and publishes afterwards."""

import glob
import time

from voting_mesh import CONTROL, Net, main, say


def body() -> tuple[bool, str]:
    east = dict(voters=[1, 2, 3, 4], openers=[2, 6], period="1s", deadline="2s")
    net = Net(range(1, 7), {"east": east})
    net.up()
    net.stop(1)
    net.q(
        "send", "v1a", "hello", "--as", "p6", "--dir", "s6", "--until", "queued", "--expiry", "24h"
    )
    east["openers"] = [2]
    net.hosts.remove(6)
    file = net.draft()
    if not CONTROL:
        net.q("manifest", "install", *sorted(glob.glob("office/manifests/*")), "--dir", "s1")
    net.start(1)
    linked = net.ready(1, 45)
    time.sleep(5)
    answer = net.q("manifest", "publish", file, "--dir", "s2", check=False)
    say(answer.returncode, answer.stdout + answer.stderr)
    return not linked, f"s1 is ready: {linked}"


main(body)
