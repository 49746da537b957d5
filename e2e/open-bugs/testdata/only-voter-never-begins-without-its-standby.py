#!/usr/bin/python3
"""A new network has an authority with one voter, and a standby opener that is not installed yet. Its host also votes in a second authority, whose
three voters are all up. Both must save a round. The control starts the standby too. --archiver: the absent host is an archiver.
--later: the authority is added by manifest 2 to a running network."""

import sys
import time

from voting_mesh import CONTROL, Net, main, say


def body():
    arch, later = "--archiver" in sys.argv, "--later" in sys.argv
    t = dict(period="1s", deadline="3s")
    solo = dict(t, voters=[1], openers=[1] if arch else [1, 4])
    N = Net(
        [1, 2, 3, 4],
        {"north": dict(t, voters=[1, 2, 3], openers=[2]), **({} if later else {"solo": solo})},
        draft=["--archiver", "s3", "--archiver", "s4"] if arch else [],
    )
    for n in N.hosts if CONTROL else (1, 2, 3):
        N.start(n)
    N.vote()
    ready = N.ready(1, 30)
    if later:
        N.authorities["solo"] = solo
        N.change(1)
        time.sleep(3)
    saved = N.decide(1, "solo", "a", 25), N.decide(2, "north", "a", 25)
    say(N.status(1))
    if not all(saved):
        N.start(4)
        say("with s4 up:", N.decide(1, "solo", "b", 25), N.decide(2, "north", "b", 25))
    return not all(saved), f"ready {ready}, solo saved {saved[0]}, north saved {saved[1]}"


main(body)
