#!/usr/bin/python3 -B
"""`archive` and `decisions` cover the saved rounds. docs/rounds.md lists no limit for clocks that are behind.

The GPS time source goes back by 1,024 weeks, and all hosts follow it for a few seconds, in which a round is proposed.
The time is put right, and rounds go on. Then a first `archive`, and `decisions`, are run.
--control: nothing is proposed while the clocks are wrong.
"""

import os
import time

from clock_mesh import BIN, CONTROL, Net, clock_off_by, full_mesh, q, run, saved_round


def main():
    net = Net(full_mesh(4))
    prefix, step = clock_off_by(0)
    for n in net.hosts():
        net.start(n, command=[*prefix, BIN + "/qmesh", "run", "--dir", f"s{n}"])
    net.up()
    before = saved_round(net)
    step(-1024 * 7 * 86400)
    time.sleep(6)
    if not CONTROL:
        print(net.round().stdout)
    step(0)
    time.sleep(4)
    after = saved_round(net)
    time.sleep(6)
    archived = q("archive", "archive", "--dir", "s2", check=False, timeout=35)
    listed = q("decisions", "--dir", "s2", check=False, timeout=35)
    kept = q("decisions", "--archive", "archive", "--network", net.identity, check=False).stdout
    if all(id in text for id in (before, after) for text in (listed.stdout, kept)):
        return False, "the archive and the list hold the rounds"
    return (
        True,
        f"`archive`: {archived.stderr.strip() or archived.stdout.strip()}, with {len(os.listdir('archive'))} files written; `decisions`: {listed.stderr.strip()}, with {len(listed.stdout.splitlines()[1:])} rows",
    )


run(main)
