#!/usr/bin/python3
"""Four voters hold 3, 2, 1 and 1 agents. The first is killed in a round and started again. With all four up the slot must get an outcome.
With --dead the agents are even, one voter is dead, and a second is killed in the round. The control kills the host with 2 agents, and none is dead."""

import signal
import sys
import time

from voting_mesh import CONTROL, Net, main, need, say, state


def body():
    dead = "--dead" in sys.argv and not CONTROL
    N = Net(
        range(1, 5),
        {
            "north": dict(
                voters=[1, 2, 3, 4] if dead else [1, 1, 1, 2, 2, 3, 4],
                openers=[3],
                period="1s",
                deadline="2s",
            )
        },
    )
    N.up()
    need(N.decide(3, "north", "warm-up"), "no round was saved")
    if dead:
        N.stop(4)
    N.choose = lambda agent, motion: None
    slot = need(N.propose(3, "north", "shed-7").get("slot"), "no round opened")
    time.sleep(0.3)
    victim = 2 if CONTROL else 1
    N.stop(victim, signal.SIGKILL)
    N.start(victim)
    need(N.ready(victim), "no restart")
    N.choose = lambda agent, motion: "yes"
    need(N.decide(3, "north", "next"), "no later round was saved")
    after = state(N.outcome(2, "north", slot, 60))
    archive = N.q("archive", "archive", "--dir", "s2", check=False)
    say(archive.stdout)
    return after not in (
        "SAVED",
        "FAILED",
    ), f"slot {slot} reads {after}, and archive exits {archive.returncode}"


main(body)
