"""A small network of plain `qmesh run` hosts, set up with the operator's commands, and agents that speak plain JSON.

Each script runs again inside private network, mount and process namespaces, so it needs root, iproute2 and util-linux.
Host hN has the address 127.0.1.N+1. Exit status: 1 if the bug shows, 0 if the product is right, 2 if the set-up failed.
"""

import contextlib
import http.client
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

CONTROL = "--control" in sys.argv


class SetUp(Exception):
    pass


def need(ok, why):
    if not ok:
        raise SetUp(why)
    return ok


def until(f, seconds, step=0.1):
    end = time.time() + seconds
    while True:
        v = f()
        if v or time.time() > end:
            return v
        time.sleep(step)


def state(result):
    return result.get("state", result.get("code", "?")).split("STATE_")[-1]


def main(play):
    """play(net) returns (bug shows, what it saw)."""
    args = [a for a in sys.argv[1:] if not a.startswith("--")]
    if len(args) != 1:
        print("usage: SCRIPT BIN_DIR [--control]")
        sys.exit(2)
    if "MESH_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp(prefix="qm")
        try:
            status = subprocess.run(
                [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env={**os.environ, "MESH_FOLDER": folder},
            ).returncode
        finally:
            if os.environ.get("KEEP"):
                print("kept", folder, file=sys.stderr)
            else:
                shutil.rmtree(folder, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(status, 2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        bug, saw = play(Net(os.path.abspath(args[0]), os.environ["MESH_FOLDER"]))
        print(("BUG: " if bug else "RIGHT: ") + saw, flush=True)
        os._exit(11 if bug else 10)
    except Exception as e:
        if not isinstance(e, SetUp):
            traceback.print_exc()
        print("SET-UP FAILED:", e, flush=True)
        os._exit(2)


class Unix(http.client.HTTPConnection):
    def __init__(self, path, timeout):
        super().__init__("localhost", timeout=timeout)
        self.path = path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.path)


class Net:
    COLUMNS = ["agent", "host", "authority", "role", "period", "deadline", "archiver"]

    def __init__(self, bin_dir, folder):
        self.bin, self.dir, self.number, self.procs, self.creds = bin_dir, folder, 0, {}, {}
        self.links, self.rows, self.config, self.period, self.voting = [], [], "", "1s", set()
        self.began, self.proxies, self.proxied = time.time(), False, set()
        self.authority = "main"
        self.delay, self.rate, self.held = (
            (lambda a, b: 0),
            (lambda a, b: 1e12),
            (lambda a, b: False),
        )
        os.chdir(folder)
        os.makedirs("office/enrolments")

    def say(self, *words):
        print(f"{time.time() - self.began:6.1f}s", *words, flush=True)

    def q(self, *args, check=True, timeout=90):
        r = subprocess.run(
            [self.bin + "/qmesh", *map(str, args)], capture_output=True, text=True, timeout=timeout
        )
        need(not check or r.returncode == 0, f"qmesh {args}: {r.stdout}{r.stderr}")
        return r

    def ip(self, host):
        return f"127.0.1.{int(host[1:]) + 1}"

    def enrol(self, host, *more):
        self.q(
            "enrol",
            host,
            "--dir",
            host,
            "--address",
            self.ip(host) + ":7400",
            "--out",
            f"office/enrolments/{host}.enrolment",
            *more,
        )
        with open(host + "/config.toml", "w") as f:
            f.write(
                "log_budget_mib = 16\n"
                + self.config
                + (f'listen = "{self.ip(host)}:7401"\n' if self.proxies else "")
            )
        if self.proxies and host not in self.proxied:
            self.proxy(host)

    def electorate(self, hosts, voters, openers, archivers=(), more=()):
        """Gives each host the agent a-HOST. more lists further (agent, host)."""
        self.rows = []
        for h in hosts:
            role = (
                "both"
                if h in voters and h in openers
                else "voter"
                if h in voters
                else "proposer"
                if h in openers
                else ""
            )
            self.rows.append(
                [
                    "a-" + h,
                    h,
                    *(["main", role, self.period, "2s"] if role else [""] * 4),
                    "yes" if h in archivers else "",
                ]
            )
        self.rows += [[a, h, "", "", "", "", ""] for a, h in more]

    def draft(self, *more):
        with open("office/topology.csv", "w") as f:
            f.write("a,b\n" + "".join(f"{a},{b}\n" for a, b in self.links))
        with open("office/inventory.csv", "w") as f:
            f.write("".join(",".join(r) + "\n" for r in [self.COLUMNS] + self.rows))
        if not self.number:
            more += ("--operator", self.q("keygen", "op.key").stdout.strip())
        self.number += 1
        file = f"{self.number}.manifest"
        self.drafted = self.q(
            "manifest", "draft", file, "--dir", "office", "--note", "change", *more
        ).stdout
        self.q("manifest", "sign", file, "--dir", "office", "--key", "op.key")
        self.q("manifest", "install", file, "--dir", "office")
        return file

    def change(self, at, *more):
        self.q("manifest", "publish", self.draft(*more), "--dir", at)

    def install(self, host):
        self.q(
            "manifest",
            "install",
            *sorted("office/manifests/" + f for f in os.listdir("office/manifests")),
            "--dir",
            host,
        )

    def start(self, *hosts):
        for h in hosts:
            if not os.path.isdir(h + "/manifests"):
                self.install(h)
            self.procs[h] = subprocess.Popen(
                [self.bin + "/qmesh", "run", "--dir", h],
                stdout=subprocess.DEVNULL,
                stderr=open(h + ".log", "a"),
            )

    def stop(self, *hosts, how=signal.SIGKILL):
        for h in hosts:
            self.procs[h].send_signal(how)
        for h in hosts:
            self.procs.pop(h).wait()

    def boot(self):
        hosts = sorted({h for link in self.links for h in link})
        for h in hosts:
            self.enrol(h)
        self.draft()
        self.start(*hosts)
        self.ready(*hosts)

    def ready(self, *hosts):
        for h in hosts:
            need(
                until(lambda: self.call(h, "", "OperatorService/Ready").get("ready"), 40),
                h + " never became ready",
            )

    def status(self, host):
        return self.call(host, "", "OperatorService/Status")

    def dialler(self, port):
        """The host that owns the TCP socket with this local port."""
        inodes = {
            f"socket:[{w[9]}]"
            for w in map(str.split, open("/proc/net/tcp").readlines()[1:])
            if int(w[1].split(":")[1], 16) == port
        }
        for host, p in list(self.procs.items()):
            with contextlib.suppress(OSError):
                for fd in os.listdir(f"/proc/{p.pid}/fd"):
                    with contextlib.suppress(OSError):
                        if os.readlink(f"/proc/{p.pid}/fd/{fd}") in inodes:
                            return host

    def proxy(self, host):
        """Carries the links that others dial to this host. delay(a, b) gives seconds, rate(a, b) bytes a second, and while held(a, b) nothing passes."""

        def spawn(f, *args):
            threading.Thread(target=f, args=args, daemon=True).start()

        def carry(source, sink, a, b):
            waiting = queue.Queue(16)

            def write():
                with contextlib.suppress(OSError):
                    while True:
                        due, data = waiting.get()
                        time.sleep(max(0, due - time.time()))
                        while self.held(a, b):
                            time.sleep(0.01)
                        if not data:
                            break
                        sink.sendall(data)
                        time.sleep(len(data) / self.rate(a, b))
                for s in source, sink:
                    with contextlib.suppress(OSError):
                        s.shutdown(socket.SHUT_RDWR)

            spawn(write)
            data = True
            while data:
                try:
                    data = source.recv(65536 if self.rate(a, b) > 1e6 else 1400)
                except OSError:
                    data = b""
                waiting.put((time.time() + self.delay(a, b), data))

        def accept(server):
            while True:
                near, (_, port) = server.accept()
                try:
                    far = socket.create_connection((self.ip(host), 7401))
                except OSError:
                    near.close()
                    continue
                for s in near, far:
                    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                other = self.dialler(port)
                spawn(carry, near, far, other, host)
                spawn(carry, far, near, host, other)

        self.proxied.add(host)
        spawn(accept, socket.create_server((self.ip(host), 7400)))

    def call(self, host, agent, method, body=None, timeout=15):
        """One JSON call, as an agent or, with '', as the operator. No answer gives the code 'down'."""
        if (host, agent) not in self.creds:
            r = self.q("credential", *([agent] if agent else []), "--dir", host, check=False)
            if r.returncode:
                return {"code": "down", "message": r.stderr}
            self.creds[host, agent] = r.stdout.strip()
        c = Unix(f"{host}/api.sock", timeout)
        try:
            c.request(
                "POST",
                "/qmesh.v1." + method,
                json.dumps(body or {}),
                {
                    "Content-Type": "application/json",
                    "Authorization": "Bearer " + self.creds[host, agent],
                },
            )
            answer = json.loads(c.getresponse().read())
            if answer.get("code") == "unauthenticated":
                self.creds.pop((host, agent), None)
            return answer
        except (OSError, ValueError, http.client.HTTPException) as e:
            return {"code": "down", "message": str(e)}
        finally:
            c.close()

    def vote(self, *hosts, option=lambda host, motion: motion["options"][0]):
        """Has these hosts' agents vote on every motion from now on."""

        def loop(h):
            cursor = ""
            while True:
                e = (
                    self.call(
                        h,
                        "a-" + h,
                        "AgentService/Poll",
                        {"motions": True, "cursor": cursor, "waitMs": 2000},
                    )
                    if h in self.procs
                    else {"code": "down"}
                )
                if "code" in e:
                    time.sleep(0.1)
                    continue
                cursor = e["cursor"]
                for m in e["motions"]:
                    threading.Thread(target=cast, args=(h, m), daemon=True).start()

        def cast(h, m):
            choice = option(h, m)
            if choice:
                self.call(
                    h,
                    "a-" + h,
                    "AgentService/Vote",
                    {
                        "authority": m["authority"],
                        "slot": m["slot"],
                        "option": choice,
                        "digest": m["digest"],
                    },
                )

        for h in set(hosts) - self.voting:
            self.voting.add(h)
            threading.Thread(target=loop, args=(h,), daemon=True).start()

    def propose(self, host, id, **more):
        return self.call(
            host,
            "a-" + host,
            "AgentService/Propose",
            {"authority": self.authority, "id": id, "options": ["shed", "hold"], **more},
            30,
        )

    def read(self, host, slot):
        return self.call(
            host, "", "AgentService/GetResult", {"authority": self.authority, "slot": str(slot)}
        )

    def outcome(self, host, slot, seconds=15):
        return (
            until(
                lambda: (lambda r: state(r) in ("SAVED", "FAILED") and r)(self.read(host, slot)),
                seconds,
            )
            or {}
        )

    def save(self, host, id, tries=8, **more):
        """Proposes until the id is saved, and returns its slot."""
        for _ in range(tries):
            p = self.propose(host, id, **more)
            if "slot" in p and state(self.outcome(host, p["slot"])) == "SAVED":
                return int(p["slot"])
            time.sleep(0.5)
        raise SetUp(f"{id} was not saved: {p}")


def ring(hosts):
    return [(h, hosts[(i + 1) % len(hosts)]) for i, h in enumerate(hosts)]


def names(n, first=0):
    return [f"h{first + i}" for i in range(n)]
