#!/usr/bin/python3
""" "open" is queued on h0 while h2 is down. One manifest moves its sender to h1, and retires h0 (no --revoke), which is running. h2 starts. "close" is sent.
Right: "open" or a gap, and then "close". Control: h0 stays in the manifest."""

import base64
import time

from cut_mesh import CONTROL, main, names, need, ring, state, until


def play(net):
    H = names(3)
    net.links = ring(H)
    net.electorate(H, ["h1"], ["h1"], more=[("tx", "h0"), ("rx", "h2")])
    net.boot(), net.stop("h2")

    def send(h, text):
        return need(
            until(
                lambda: net.call(
                    h,
                    "tx",
                    "MailService/Send",
                    {
                        "to": "rx",
                        "payloads": [base64.b64encode(text.encode()).decode()],
                        "expiry": "3600s",
                    },
                ).get("receipts"),
                15,
            ),
            "not sent",
        )

    need(state(send("h0", "open")[0]) == "QUEUED", "not queued")
    if not CONTROL:
        net.links, H = [("h1", "h2")], H[1:]
    net.electorate(H, ["h1"], ["h1"], more=[("tx", "h1"), ("rx", "h2")])
    net.change("h1"), net.say(net.drafted)
    net.start("h2"), net.ready("h2"), time.sleep(2)
    send("h1", "close")
    got, cursor, end = [], [], time.time() + 20
    while time.time() < end:
        r = net.call("h2", "rx", "MailService/Receive", {"cursor": cursor, "wait": "1s"})
        cursor = r.get("cursor", cursor)
        for d in r.get("deliveries", []):
            got += ["gap"] * int(d["gap"]) + [base64.b64decode(x).decode() for x in d["payloads"]]
    need("close" in got, '"close" never came')
    return got == ["close"], f"the receiver got {got}"


main(play)
