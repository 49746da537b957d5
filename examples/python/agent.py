"""A load-shedding agent that needs only Python's standard library and the JSON API.

It votes to shed while the grid's frequency is low, and opens its breaker only on a tally
that `qmesh verify` has checked.

    QMESH_CREDENTIAL=... python3 agent.py --socket api.sock --network IDENTITY --feeder 7
"""

import argparse
import base64
import http.client
import json
import logging
import os
import socket
import subprocess
import time
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

LOW_HERTZ = 49.2
CANNOT_JUDGE = 2
CLOCK_ALLOWANCE = timedelta(seconds=5)
Message = dict[str, Any]
log = logging.getLogger(__name__)


class RefusedError(Exception):
    """The host understood the call and said no."""


class GapError(Exception):
    """Some results can no longer be given. The last word is a cursor that goes on without them."""


class UnjudgedError(Exception):
    """A tally cannot be checked yet, as while its electorate hands over."""


class UnixConnection(http.client.HTTPConnection):
    """HTTP over the host's Unix socket."""

    def __init__(self, path: Path) -> None:
        super().__init__("localhost")
        self.path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(40)
        self.sock.connect(str(self.path))


@dataclass
class Agent:
    host: UnixConnection
    credential: str
    network: str
    authority: str
    feeder: str
    meter: Path
    qmesh: str
    cursor: str = ""
    last_slot: int = 0
    unjudged: bool = False
    backlog: list[Message] = field(default_factory=list)

    def call(self, method: str, request: Message) -> Message:
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {self.credential}"}
        self.host.request("POST", f"/qmesh.v1.AgentService/{method}", json.dumps(request), headers)
        response = self.host.getresponse()
        answer: Message = json.load(response)
        if response.status == http.HTTPStatus.SERVICE_UNAVAILABLE:
            raise ConnectionError(answer["message"])
        if answer.get("code") == "data_loss":
            raise GapError(answer["message"])
        if response.status != http.HTTPStatus.OK:
            raise RefusedError(answer["message"])
        return answer

    def run(self) -> None:
        while True:
            try:
                self.poll()
            except GapError as gap:
                # Hosts prune no order that is in force.
                log.info("going on: %s", gap)
                self.cursor = str(gap).split()[-1]
            except (OSError, http.client.HTTPException) as error:
                # The cursor stays good while the host restarts, even without its disk.
                log.info("waiting for the host: %s", error)
                self.host.close()
                time.sleep(0.2)

    def poll(self) -> None:
        interest = {"motions": True, "results": True, "authorities": [self.authority]}
        wait_ms = 30_000 if self.cursor and not self.backlog else 0
        if self.unjudged:
            wait_ms, self.unjudged = 200, False
        events = self.call("Poll", interest | {"cursor": self.cursor, "waitMs": wait_ms})
        for motion in events["motions"]:
            self.vote(motion)
        # After a pause a newer result may be waiting, so act only once the host has no more.
        self.backlog += events["results"]
        while self.backlog and not events["results"]:
            newest = max(self.backlog, key=lambda result: int(result["slot"]))
            try:
                if self.is_new_order(newest):
                    log.info("OPENING the breaker of feeder %s", self.feeder)
            except RefusedError as error:
                log.info("the breaker stays as it is: %s", error)
            except UnjudgedError:
                # No second event comes. Older results wait too, since this one may overtake them.
                self.unjudged = True
                break
            self.backlog.remove(newest)
        if not self.cursor:
            log.info("ready")
        self.cursor = events["cursor"]

    def vote(self, motion: Message) -> None:
        vote: Message = {key: motion[key] for key in ("authority", "slot", "digest")}
        try:
            vote["option"] = "shed" if float(self.meter.read_text()) < LOW_HERTZ else "hold"
        except (OSError, ValueError):
            vote["abstain"] = True
        reply = self.call("Vote", vote)
        log.info("vote on %r: %s %s", motion["id"], reply["status"], reply["reason"])

    def is_new_order(self, result: Message) -> bool:
        """The host could be compromised, so only checked evidence can open the breaker."""
        if result["state"] != "STATE_SAVED":
            log.info("the breaker stays as it is: %s: %r", result["state"], result["reason"])
            return False
        where = {"authority": result["authority"], "slot": result["slot"]}
        demands = ["--network", self.network, "--authority", self.authority, "--allows", "shed"]
        checked = subprocess.run(
            [self.qmesh, "verify", "-", "--json", *demands],
            input=json.dumps(self.call("Export", {"round": where})),
            stdout=subprocess.PIPE,
            text=True,
            check=False,
        )
        report = json.loads(checked.stdout or "{}")
        outcome = (report.get("outcomes") or [{}])[0]
        unjudged = checked.returncode == CANNOT_JUDGE or outcome.get("unconfirmed")
        if unjudged and self.may_yet_count(result["motion"]):
            raise UnjudgedError
        body = base64.b64decode(outcome.get("body") or "")
        is_new = body == f"feeder {self.feeder}".encode() and outcome["slot"] > self.last_slot
        if is_new and outcome["winner"] and outcome["authority"] == self.authority:
            # A "hold" overtakes an older "shed" too, unless fast clocks have dated it ahead.
            ahead = datetime.fromisoformat(outcome["opened"]) - datetime.now(UTC)
            if ahead <= CLOCK_ALLOWANCE:
                self.last_slot = outcome["slot"]
        if checked.returncode != 0:
            log.info("the breaker stays as it is: %s", report.get("problem", "no verdict"))
        elif not is_new:
            log.info("the breaker stays as it is: the order for %r is not ours, or not new", body)
        return checked.returncode == 0 and is_new

    def may_yet_count(self, motion: Message) -> bool:
        """This is the host's word. By lying it could only withhold an order."""
        ours = base64.b64decode(motion["body"]) == f"feeder {self.feeder}".encode()
        return ours and datetime.now(UTC) < datetime.fromisoformat(motion["expires"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", type=Path, default=Path("api.sock"))
    parser.add_argument("--network", required=True, help="the network's identity")
    parser.add_argument("--authority", default="main")
    parser.add_argument("--feeder", required=True)
    parser.add_argument("--meter", type=Path, default=Path("hertz.txt"))
    parser.add_argument("--qmesh", default="qmesh", help="the command that verifies")
    args = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    Agent(
        host=UnixConnection(args.socket),
        credential=os.environ["QMESH_CREDENTIAL"],
        network=args.network,
        authority=args.authority,
        feeder=args.feeder,
        meter=args.meter,
        qmesh=args.qmesh,
    ).run()


if __name__ == "__main__":
    main()
