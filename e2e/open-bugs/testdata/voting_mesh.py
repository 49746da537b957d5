"""A small real qmesh network on loopback, set up as docs/operating.md says, and driven through the JSON API.
A script that uses it runs itself again in namespaces of its own, so that its ports are free and nothing outlives it."""

import http.client
import json
import os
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
BIN = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else ""


class Setup(Exception):
    """The set-up failed, so nothing is known about the product."""


def main(body):
    """Runs body, which returns (bug shown, what it saw), and exits with 1, 0, or 2 if the set-up failed."""
    if not os.path.isfile(BIN + "/qmesh"):
        print("usage: SCRIPT BIN_DIR [--control]")
        sys.exit(2)
    if not os.environ.get("QM_INSIDE"):
        folder = tempfile.mkdtemp(prefix="qm")
        user = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        try:
            code = subprocess.call(
                [
                    "unshare",
                    *user,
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
                env=dict(os.environ, QM_INSIDE=folder),
            )
        finally:
            if os.environ.get("QM_KEEP"):
                print("kept", folder, file=sys.stderr)
            else:
                shutil.rmtree(folder, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(code, 2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.chdir(os.environ["QM_INSIDE"])
        bug, saw = body()
        print(("BUG: " if bug else "ok: ") + saw, flush=True)
        os._exit(11 if bug else 10)
    except BaseException as e:
        traceback.print_exc()
        print("set-up failed:", e, flush=True)
        os._exit(2)


T0 = time.time()


def say(*words):
    print(f"[{time.time() - T0:6.1f}]", *words, flush=True)


def until(test, limit, step=0.2):
    end = time.time() + limit
    while True:
        value = test()
        if value or time.time() > end:
            return value
        time.sleep(step)


def need(value, what):
    if not value:
        raise Setup(what)
    return value


class Unix(http.client.HTTPConnection):
    def __init__(self, path, timeout):
        super().__init__("localhost", timeout=timeout)
        self.file = path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.file)


def state(result):
    return result.get(
        "state", "error: " + str(result.get("code")) + " " + str(result.get("message"))
    ).replace("STATE_", "")


class Net:
    """Hosts are numbers. An authority is dict(voters=[hosts, once for each agent], openers=[hosts], and inventory settings)."""

    SETTINGS = ["period", "deadline", "win_share", "max_validity"]

    def __init__(self, hosts, authorities, links=None, config="", draft=(), address=None):
        os.makedirs("office/enrolments")
        os.environ["XDG_STATE_HOME"] = os.path.abspath("state")
        self.hosts, self.authorities, self.links, self.config = (
            list(hosts),
            authorities,
            links,
            config,
        )
        self.address = address or (lambda n: f"127.0.0.1:{17400 + n}")
        self.procs, self.creds, self.number, self.voting, self.wrap = {}, {}, 0, {}, {}
        self.choose = lambda agent, motion: "yes"
        operator = self.q("keygen", "op.key", "--name", "op").stdout.strip()
        for n in self.hosts:
            self.enrol(n)
        self.draft("--operator", operator, *draft)

    def q(self, *args, check=True, timeout=90):
        r = subprocess.run(
            [BIN + "/qmesh", *map(str, args)],
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
        )
        if check and r.returncode:
            raise Setup(f"qmesh {args}: {r.returncode} {r.stdout}{r.stderr}")
        return r

    def enrol(self, n, *more):
        self.q(
            "enrol",
            f"s{n}",
            "--dir",
            f"s{n}",
            "--address",
            self.address(n),
            "--out",
            f"office/enrolments/s{n}.enrolment",
            *more,
        )
        if self.config:
            open(f"s{n}/config.toml", "w").write(self.config)

    def agents(self):
        """Yields (agent, host, authority, role). Agent v3a is the first voter on host 3, and p3 is the proposer there."""
        for name, a in self.authorities.items():
            for n in a["openers"]:
                yield f"p{n}", n, name, "proposer"
            for i, n in enumerate(a["voters"]):
                yield f"v{n}{chr(97 + a['voters'][:i].count(n))}", n, name, "voter"

    def draft(self, *more):
        """Drafts and signs the next manifest from hosts, links and authorities, and returns its file."""
        links = self.links or [(a, b) for a in self.hosts for b in self.hosts if a < b]
        open("office/topology.csv", "w").write(
            "a,b\n"
            + "".join(f"s{a},s{b}\n" for a, b in links if a in self.hosts and b in self.hosts)
        )
        with open("office/inventory.csv", "w") as f:
            f.write(",".join(["agent,host,authority,role", *self.SETTINGS]) + "\n")
            for agent, n, name, role in self.agents():
                f.write(
                    ",".join(
                        [
                            agent,
                            f"s{n}",
                            name,
                            role,
                            *(self.authorities[name].get(k, "") for k in self.SETTINGS),
                        ]
                    )
                    + "\n"
                )
        file = f"{self.number + 1}.manifest"
        self.review = self.q(
            "manifest", "draft", file, "--dir", "office", "--note", "change", *more
        ).stdout
        self.q("manifest", "sign", file, "--dir", "office", "--key", "op.key")
        self.q("manifest", "install", file, "--dir", "office")
        self.number += 1
        return file

    def publish(self, file, at):
        self.q("manifest", "publish", file, "--dir", f"s{at}")

    def change(self, at, *more):
        self.publish(self.draft(*more), at)

    def start(self, n):
        if not os.path.isdir(f"s{n}/manifests"):
            self.q(
                "manifest",
                "install",
                *sorted("office/manifests/" + f for f in os.listdir("office/manifests")),
                "--dir",
                f"s{n}",
            )
        self.procs[n] = subprocess.Popen(
            [*self.wrap.get(n, []), BIN + "/qmesh", "run", "--dir", f"s{n}"],
            stderr=open(f"s{n}.log", "a"),
            stdout=subprocess.DEVNULL,
        )

    def stop(self, n, sig=signal.SIGTERM):
        p = self.procs.pop(n)
        p.send_signal(sig)
        p.wait()

    def status(self, n):
        r = self.q("status", "--dir", f"s{n}", check=False)
        return r.stdout + r.stderr

    def ready(self, n, limit=30):
        return until(
            lambda: self.q("status", "--ready", "--dir", f"s{n}", check=False).returncode == 0,
            limit,
        )

    def up(self, hosts=None):
        hosts = hosts or self.hosts
        for n in hosts:
            if n not in self.procs:
                self.start(n)
        for n in hosts:
            need(self.ready(n), f"s{n} is not ready: " + self.status(n))
        self.vote()

    def cred(self, n, agent=None):
        if (n, agent) not in self.creds:
            r = self.q("credential", *([agent] if agent else []), "--dir", f"s{n}", check=False)
            if r.returncode:
                return "none"
            self.creds[n, agent] = r.stdout.strip()
        return self.creds[n, agent]

    def call(self, n, method, body, agent=None, timeout=30):
        c = Unix(f"s{n}/api.sock", timeout)
        try:
            c.request(
                "POST",
                "/qmesh.v1.AgentService/" + method,
                json.dumps(body),
                {
                    "Authorization": "Bearer " + self.cred(n, agent),
                    "Content-Type": "application/json",
                },
            )
            answer = json.loads(c.getresponse().read())
            if answer.get("code") == "unauthenticated":
                self.creds.pop((n, agent), None)
            return answer
        except (OSError, ValueError, http.client.HTTPException) as e:
            return {"code": "no answer", "message": repr(e)}
        finally:
            c.close()

    def vote(self):
        """Runs each voter of the inventory that does not run yet. It votes as choose says."""

        def cast(agent, n, m):
            option = self.choose(agent, m)
            if option:
                self.call(
                    n,
                    "Vote",
                    {
                        "authority": m["authority"],
                        "slot": m["slot"],
                        "digest": m["digest"],
                        "option": option,
                    },
                    agent,
                )

        def run(agent, n):
            cursor = ""
            while True:
                events = (
                    self.call(n, "Poll", {"motions": True, "waitMs": 5000, "cursor": cursor}, agent)
                    if n in self.procs
                    else {}
                )
                if "cursor" not in events:
                    time.sleep(0.2)
                cursor = events.get("cursor", cursor)
                for m in events.get("motions", []):
                    threading.Thread(target=cast, args=(agent, n, m), daemon=True).start()

        for agent, n, _, role in list(self.agents()):
            if role == "voter" and agent not in self.voting:
                self.voting[agent] = threading.Thread(target=run, args=(agent, n), daemon=True)
                self.voting[agent].start()

    def propose(self, n, authority, motion, **more):
        return self.call(
            n,
            "Propose",
            {"authority": authority, "id": motion, "options": ["yes", "no"], **more},
            f"p{n}",
        )

    def get(self, n, authority, slot):
        return self.call(n, "GetResult", {"authority": authority, "slot": str(slot)})

    def slots(self, n, authority, first, count):
        return self.call(
            n, "ListSlots", {"authority": authority, "fromSlot": str(first), "limit": count}
        ).get("slots", [])

    def outcome(self, n, authority, slot, limit=10):
        until(lambda: state(self.get(n, authority, slot)) in ("SAVED", "FAILED"), limit, 0.05)
        return self.get(n, authority, slot)

    def decide(self, n, authority, motion, limit=40, **more):
        """Proposes until a round of the id is saved, again only after a refusal or a failure. Returns (slot, repeated), or None."""
        end = time.time() + limit
        while time.time() < end:
            self.last = self.propose(n, authority, motion, **more)
            if "slot" not in self.last:
                time.sleep(0.3)
                continue
            result = self.outcome(n, authority, self.last["slot"], end - time.time())
            if state(result) == "SAVED" and result["motion"]["id"] == motion:
                return int(self.last["slot"]), self.last.get("repeated", False)
        return None

    def verify(self, n, authority, slot):
        """Exports a slot, and returns what qmesh verify makes of it."""
        json.dump(
            self.call(n, "Export", {"round": {"authority": authority, "slot": str(slot)}}),
            open("export.json", "w"),
        )
        return self.q("verify", "export.json", "--manifest", f"{self.number}.manifest", check=False)


def delay(port, target, seconds):
    """Serves a TCP proxy on loopback that holds every byte back for some time, in both directions."""
    import queue

    def pump(source, sink):
        held = queue.Queue()

        def deliver():
            try:
                while (item := held.get())[1]:
                    time.sleep(max(0, item[0] - time.time()))
                    sink.sendall(item[1])
                sink.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(65536):
                held.put((time.time() + seconds, data))
        except OSError:
            pass
        held.put((0, b""))

    def serve(listener):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", target))
            except OSError:
                near.close()
                continue
            for a, b in (near, far), (far, near):
                a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=(a, b), daemon=True).start()

    threading.Thread(
        target=serve, args=(socket.create_server(("127.0.0.1", port)),), daemon=True
    ).start()
