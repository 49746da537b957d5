#!/usr/bin/python3
"""A slot stays overdue (h3 paused, h2 restarted in the round). Later rounds are saved, archived and pruned. h3 resumes and the slot closes.
Every follower must get its outcome once, or an error that names the slot. Control: nothing is pruned."""

import re
import signal
import threading
import time

from cut_mesh import CONTROL, main, names, need, state, until


class Follower:
    def __init__(self, net, host):
        self.net, self.host, self.cursor, self.got, self.gaps = net, host, "", [], []
        need(self.poll() and self.cursor, "no cursor")

    def poll(self, seconds=0):
        end = time.time() + seconds
        while True:
            e = self.net.call(
                self.host,
                "",
                "AgentService/Poll",
                {
                    "results": True,
                    "authorities": ["main"],
                    "cursor": self.cursor,
                    "waitMs": 500 if self.cursor else 0,
                },
            )
            if e.get("code") == "data_loss":
                self.gaps.append(
                    tuple(map(int, re.search(r"slots (\d+) to (\d+)", e["message"]).groups()))
                )
                self.cursor = e["message"].split()[-1]
            elif "code" not in e:
                self.cursor = e["cursor"]
                self.got += [(int(r["slot"]), state(r)) for r in e["results"]]
            if time.time() >= end:
                return True


def together(fs, seconds):
    ts = [threading.Thread(target=f.poll, args=(seconds,)) for f in fs]
    [t.start() for t in ts], [t.join() for t in ts]


def play(net):
    H = names(5)
    net.links = [(a, b) for a in H for b in H if a < b]
    net.electorate(H, H[:4], ["h0"])
    net.boot()
    net.vote(*H[:4], option=lambda h, m: None if m["id"] == "stuck" and h == "h2" else "shed")
    net.save("h0", "first", validForMs=1)
    time.sleep(4)
    F = {
        f"{kind} on {h}": Follower(net, h)
        for kind in ("steady", "away all along", "away after the pruning")
        for h in ("h1", "h4")
    }
    # The empty slots are settled first. After h2's restart they would stop `archive` for an hour.
    threading.Timer(4, lambda: net.q("archive", "archive", "--dir", "h0", check=False)).start()
    rounds = [net.save("h0", f"before-{i}", validForMs=1) for i in range(7)]
    net.procs["h3"].send_signal(signal.SIGSTOP)
    x = int(net.propose("h0", "stuck", validForMs=600000)["slot"])
    time.sleep(0.4)
    net.stop("h2"), net.start("h2"), net.ready("h2")
    rounds += [net.save("h0", f"after-{i}", validForMs=1) for i in range(3)]
    time.sleep(5)
    need(state(net.read("h1", x)) == "OVERDUE", f"slot {x} reads {state(net.read('h1', x))}")

    def up(*kinds):
        return [f for k, f in F.items() if k.startswith(kinds)]

    together(up("steady", "away after"), 3)
    time.sleep(26)

    def prune(hosts, slot):
        def once():
            a = net.q("archive", "archive", "--dir", "h1", check=False)
            ps = [net.q("prune", "archive", "--keep", "1s", "--dir", h, check=False) for h in hosts]
            net.say(
                "archive",
                a.returncode,
                (a.stdout + a.stderr).strip()[-300:],
                "| prune",
                [p.returncode for p in ps],
                (ps[-1].stdout + ps[-1].stderr).strip(),
            )
            return state(net.read("h1", slot)) == "ARCHIVED" or time.sleep(3)

        return until(once, 30)

    if not CONTROL:
        need(prune(H[:3], rounds[-1]), "the later rounds were not pruned")
    need(state(net.read("h1", x)) == "OVERDUE", "the slot is no longer overdue")
    F.update({f"new on {h}": Follower(net, h) for h in ("h1", "h4")})
    together(up("steady", "away all", "new"), 3)
    net.procs["h3"].send_signal(signal.SIGCONT)
    end = state(need(net.outcome("h1", x, 90), "the slot never closed"))
    net.say("slot", x, "closed as", end, "; other rounds", rounds)
    net.save("h0", "last", validForMs=1)
    together(up("steady", "away all", "new"), 15)
    if not CONTROL:
        net.say("pruned the slot itself:", bool(prune(H[:4], x)))
    together(F.values(), 6)
    bad = []
    for k, f in F.items():
        net.say(k, [(s - x, w) for s, w in f.got], "gaps", [(a - x, b - x) for a, b in f.gaps])
        for slot in [x] + ([] if k.startswith("new") else rounds):
            n = sum(s == slot and w in ("SAVED", "FAILED") for s, w in f.got)
            if n > 1 or not n and not any(a <= slot <= b for a, b in f.gaps) and k != "new on h4":
                bad.append(f'"{k}" got slot x{slot - x:+} {n} times, and no error')
    return bool(bad), "; ".join(
        bad
    ) or "each follower got each outcome once, or was told of the gap"


main(play)
