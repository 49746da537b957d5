"""A load-shedding agent that needs only Python's standard library and `qmesh`.

It votes to shed while the grid's frequency is low, and opens its breaker on each order that
`qmesh orders` has verified. A file stands for the breaker, and gains a line for each trip.

    QMESH_CREDENTIAL=... python3 agent.py --socket api.sock --network IDENTITY --feeder 7
"""

import argparse
import http.client
import json
import logging
import os
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

LOW_HERTZ = 49.2
FRESH_MS = 1000
Message = dict[str, Any]
log = logging.getLogger(__name__)


def call(path: Path, method: str, request: Message) -> Message:
    """One call of the JSON API, over the host's Unix socket."""
    host = http.client.HTTPConnection("localhost")
    credential = os.environ["QMESH_CREDENTIAL"]
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {credential}"}
    with socket.socket(socket.AF_UNIX) as host.sock:
        host.sock.settimeout(40)
        host.sock.connect(str(path))
        host.request("POST", f"/qmesh.v1.AgentService/{method}", json.dumps(request), headers)
        response = host.getresponse()
        answer: Message = json.load(response)
    if response.status != http.HTTPStatus.OK:
        raise ConnectionError(answer["message"])
    return answer


def vote(args: argparse.Namespace, motion: Message) -> None:
    ballot: Message = {key: motion[key] for key in ("authority", "slot", "digest")}
    try:
        ballot["option"] = "shed" if float(args.meter.read_text()) < LOW_HERTZ else "hold"
    except (OSError, ValueError):
        ballot["option"] = None
    if motion["ordered"] or ballot["option"] not in motion["options"]:
        ballot |= {"option": None, "abstain": True}
    log.info("vote on %r: %s", motion["id"], call(args.socket, "Vote", ballot)["status"])


def keep_voting(args: argparse.Namespace) -> None:
    poll: Message = {"motions": True, "authorities": [args.authority], "waitMs": 30_000}
    while True:
        try:
            events = call(args.socket, "Poll", poll)
            for motion in events["motions"]:
                vote(args, motion)
            poll["cursor"] = events["cursor"]
        except (OSError, ValueError, http.client.HTTPException) as error:
            log.info("waiting for the host: %s", error)
            poll.pop("cursor", None)  # Without one, the open motions come again.
            time.sleep(0.2)


def act(breaker: Path, order: Message) -> str:
    now_ms = time.time() * 1000
    # The line may have waited in the pipe, while this program was paused.
    if now_ms >= order["expires_ms"] or abs(now_ms - order["sent_ms"]) > FRESH_MS:
        return "retry"
    trip = f"{order['slot']}\n"
    if order["superseded"]:
        log.info("the breaker stays as it is: %r is superseded", order["id"])
    elif order["winner"] != "shed":
        log.info('the breaker stays as it is: "%s" won', order["winner"])
    elif order["interrupted"] and breaker.exists() and breaker.read_text().endswith(trip):
        log.info("the breaker has had this trip already")
    else:
        with breaker.open("a") as coil:
            coil.write(trip)
        log.info("OPENING the breaker of %s", order["body"])
    return "done"


def obey(args: argparse.Namespace) -> int:
    command = [args.qmesh, "orders", args.authority, "--api", f"unix:{args.socket}"]
    command += ["--network", args.network, "--state", args.state, "--body", f"feeder {args.feeder}"]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, encoding="utf-8") as orders:
        for line in orders.stdout or ():
            event = json.loads(line)
            if event["event"] == "order":
                print(act(args.breaker, event), file=orders.stdin, flush=True)
            elif event["event"] == "missed":
                if not event["superseded"]:
                    log.error("ALARM: missed the order of slot %d", event["slot"])
                print("done", file=orders.stdin, flush=True)
            else:
                log.info("%s %s", event["event"], event.get("why", ""))
    return orders.returncode


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", type=Path, default=Path("api.sock"))
    parser.add_argument("--network", required=True, help="the network's identity")
    parser.add_argument("--authority", default="main")
    parser.add_argument("--feeder", required=True)
    parser.add_argument("--meter", type=Path, default=Path("hertz.txt"))
    parser.add_argument("--breaker", type=Path, default=Path("breaker.txt"))
    parser.add_argument("--state", default="orders.state")
    parser.add_argument("--qmesh", default="qmesh", help="the command that verifies")
    args = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    threading.Thread(target=keep_voting, args=(args,), daemon=True).start()
    sys.exit(obey(args))


if __name__ == "__main__":
    main()
