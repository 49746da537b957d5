"""Real hosts enrolled as in docs/operating.md, real gateways, pymodbus RTUs and mosquitto, in namespaces of their own.

SCRIPT BIN_DIR [--control] exits 1 if the bug shows, 0 if the product is right, and 2 if the set-up failed. KEEP=1 keeps the folder.
"""

import atexit
import fcntl
import os
import re
import shutil
import signal
import socket
import struct
import subprocess as sp
import sys
import tempfile
import time
import urllib.request

if len(sys.argv) < 2:
    print(__doc__)
    sys.exit(2)
if not os.environ.get("OWN_NETWORK"):
    os.environ["OWN_NETWORK"] = "1"
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "--mount",
            *["--map-root-user"] * (os.geteuid() != 0),
            sys.executable,
            "-B",
            *sys.argv,
        ],
    )
with socket.socket() as _s:
    fcntl.ioctl(_s, 0x8914, struct.pack("16sH14x", b"lo", 0x41))
HERE, CHECKOUT, BIN, CONTROL = (
    os.path.dirname(os.path.abspath(__file__)),
    os.getcwd(),
    os.path.abspath(sys.argv[1]),
    "--control" in sys.argv,
)
W = tempfile.mkdtemp(prefix="gw-")
os.chdir(W)
os.environ["XDG_STATE_HOME"] = W + "/xdg"
T0, procs, sleep = time.time(), [], time.sleep


def now():
    return round(time.time() - T0, 2)


def say(*a):
    print("%5.1f" % now(), *a, flush=True)


def bg(cmd, log, **k):
    p = sp.Popen(cmd, stdout=open(log, "a"), stderr=sp.STDOUT, **k)
    procs.append(p)
    return p


@atexit.register
def _end():
    for p in procs:
        if p.poll() is None:
            p.kill()
    for p in procs:
        p.wait()
    os.chdir("/")
    if os.environ.get("KEEP"):
        print("kept", W, file=sys.stderr)
    else:
        shutil.rmtree(W, ignore_errors=True)


def _failed(*a):
    sys.__excepthook__(*a)
    print("SET-UP FAILED:", repr(a[1])[:300], flush=True)
    _end()
    os._exit(2)


sys.excepthook = _failed
signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))


def verdict(right, text):
    print("RIGHT:" if right else "BUG:", text, flush=True)
    sys.exit(0 if right else 1)


def q(*a, ok=True):
    r = sp.run([BIN + "/qmesh", *map(str, a)], capture_output=True, text=True, timeout=60)
    if ok and r.returncode:
        raise RuntimeError((a, r.stdout, r.stderr))
    return r


_ports = iter(range(20000, 30000))


def port():
    return next(_ports)


def until(f, limit):
    end = time.time() + limit
    while time.time() < end:
        if f():
            return True
        sleep(0.05)
    return False


def must(f, limit, what):
    assert until(f, limit), "timed out: " + what


def listening(p):
    return (":%04X 00000000:0000 0A" % p) in open("/proc/net/tcp").read()


def end(p, sig=signal.SIGTERM):
    p.send_signal(sig)
    p.wait()


class Net:
    """Hosts s1..sN. Agent gN on each votes in every authority, and those in `proposers` may propose. The operator's agent is on s1."""

    def __init__(self, n=4, auths=("main",), proposers=(1,), links=None, draft=(), inventory=None):
        self.links = links or [(a, b) for a in range(1, n + 1) for b in range(a + 1, n + 1)]
        self.hosts, self.N, self.auths, self.host, self.gw, self.metrics, self.number = (
            sorted({h for l in self.links for h in l}),
            range(1, n + 1),
            auths,
            {},
            {},
            {},
            0,
        )
        os.makedirs("office/enrolments")
        open("office/topology.csv", "w").write(
            "a,b\n" + "".join(f"s{a},s{b}\n" for a, b in self.links)
        )
        self.inventory(
            inventory
            or "".join(
                f"g{i},s{i},{a},{'both' if i in proposers else 'voter'}\n"
                for a in auths
                for i in self.N
            )
            + "".join(f"op,s1,{a},proposer\n" for a in auths)
        )
        key = q("keygen", "op.key").stdout.strip()
        for h in self.hosts:
            q(
                "enrol",
                f"s{h}",
                "--dir",
                f"s{h}",
                "--address",
                f"127.0.0.1:{port()}",
                "--out",
                f"office/enrolments/s{h}.enrolment",
            )
        self.id = re.search(
            "[0-9a-f]{64}", self.manifest("--threshold", 1, "--operator", key, *draft)
        )[0]
        for h in self.hosts:
            q("manifest", "install", "1.manifest", "--dir", f"s{h}")
            self.start(h)
        self.ready(*self.N)

    def inventory(self, rows):
        open("office/inventory.csv", "w").write("agent,host,authority,role\n" + rows)

    def manifest(self, *more):
        self.number += 1
        f = f"{self.number}.manifest"
        q("manifest", "draft", f, "--dir", "office", *more)
        q("manifest", "sign", f, "--dir", "office", "--key", "op.key")
        out = q("manifest", "install", f, "--dir", "office").stdout
        if self.number > 1:
            q("manifest", "publish", f, "--dir", "s1")
        return out

    def start(self, h):
        self.host[h] = bg([BIN + "/qmesh", "run", "--dir", f"s{h}"], f"s{h}.log")

    def ready(self, *hosts):
        for h in hosts:
            must(
                lambda: q("status", "--ready", "--dir", f"s{h}", ok=False).returncode == 0,
                60,
                f"s{h} is ready",
            )

    def configure(self, n, body, host=None):
        d, host = f"g{n}", host or n
        os.makedirs(d, exist_ok=True)
        self.metrics.setdefault(n, port())
        open(d + "/agent.credential", "w").write(
            q("credential", f"g{host}", "--dir", f"s{host}").stdout
        )
        others = "other_authorities = %s\n" % list(self.auths[1:]) if self.auths[1:] else ""
        open(d + "/gateway.toml", "w").write(
            f'[mesh]\napi = "unix:{W}/s{host}/api.sock"\ncredential_file = "agent.credential"\nnetwork = "{self.id}"\n'
            f'authority = "{self.auths[0]}"\n{others}state = "state"\n[metrics]\naddress = "127.0.0.1:{self.metrics[n]}"\n'
            + body
        )
        r = sp.run(
            [BIN + "/qmesh-gateway", "check", d + "/gateway.toml"], capture_output=True, text=True
        )
        assert r.returncode == 0, r.stdout + r.stderr

    def gateway(self, n, body=None, host=None):
        if body:
            self.configure(n, body, host)
        self.gw[n] = bg([BIN + "/qmesh-gateway", "run", f"g{n}/gateway.toml"], f"g{n}.log")

    def gateways(self, body):
        for n in self.N:
            self.gateway(n, body(n))
        for n in self.N:
            must(lambda: self.health(n).get("host_up") == 1, 20, f"gateway {n} is up")
        sleep(1.5)

    def scrape(self, n):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://127.0.0.1:{self.metrics[n]}/metrics", timeout=3)
                .read()
                .decode()
            )
        except OSError:
            return ""

    def health(self, n):
        return {
            k: float(v)
            for k, v in re.findall(r'qmesh_gateway_health\{point="(\w+)"\} (\S+)', self.scrape(n))
        }

    def alarms(self, n):
        return re.findall(
            r'qmesh_gateway_output_alarms\{alarm="(\w+)",at="([^"]*)"', self.scrape(n)
        )

    def order(self, id, question, winner, valid="30s", authority="main"):
        """An operator's motion, which must be saved with that winner."""
        r = q(
            "propose",
            authority,
            id,
            "--as",
            "op",
            "--dir",
            "s1",
            *question,
            "--valid-for",
            valid,
            ok=False,
        )
        text = (r.stdout + r.stderr).strip()
        say("operator:", repr(id), "->", text.splitlines()[0])
        assert winner is None or (
            r.returncode == 0 and re.search(rf"saved: (\D* )?{winner}\b", text)
        ), text
        return text

    def saved(self, authority="main"):
        """The lines of `qmesh rounds` that are saved rounds."""
        return [
            l
            for l in q(
                "rounds", authority, "--dir", "s1", "--limit", 100, ok=False
            ).stdout.splitlines()
            if "saved" in l
        ]

    def log(self, n, last=25):
        print(
            "".join(
                "      " + l[16:250].rstrip() + "\n" for l in open(f"g{n}.log").readlines()[-last:]
            ),
            end="",
            flush=True,
        )


class RTU:
    """See rtu.py."""

    def __init__(self, name):
        self.port, self.file = port(), f"{W}/{name}.commands"
        open(self.file, "w")
        self.start()

    def start(self):
        self.p = bg(
            ["/usr/bin/python3", "-B", HERE + "/rtu.py", str(self.port), self.file],
            self.file + ".err",
        )
        must(lambda: listening(self.port), 30, "the RTU listens")

    def kill(self):
        end(self.p, signal.SIGKILL)

    def ask(self, pdu):
        with socket.create_connection(("127.0.0.1", self.port), 5) as c:
            c.sendall(struct.pack(">HHHB", 1, 0, len(pdu) + 1, 1) + pdu)
            return c.recv(300)[7:]

    def by_hand(self, table, at, *values):
        at += {"input": 100, "coil": 200, "discrete": 300, "holding": 400}[table]
        assert (
            self.ask(
                struct.pack(f">BHHB{len(values)}H", 16, at, len(values), 2 * len(values), *values)
            )[0]
            == 16
        )

    def hertz(self, *hz):
        self.by_hand("input", 1, *[round(h * 1000) for h in (hz * 9)[:9]])
        say("frequency", *hz)

    def read(self, table, at):
        return int.from_bytes(
            self.ask(struct.pack(">BHH", {"coil": 1, "discrete": 2, "holding": 3}[table], at, 1))[
                2:
            ],
            "big",
        )

    def commands(self, after=0):
        return [
            c
            for c in (
                (round(float(t) - T0, 2), f"{k} {a}", int(v))
                for t, k, a, v in map(str.split, open(self.file))
            )
            if c[0] >= after
        ]

    def toml(self, name):
        return f'[device.{name}]\nprotocol = "modbus"\naddress = "127.0.0.1:{self.port}"\n'

    def meter(self, n):
        return (
            self.toml("meter")
            + f'[point.frequency]\ndevice = "meter"\nat = "input {n}"\ntype = "uint16"\nscale = 0.001\nvalid = [45, 55]\n'
        )

    def breaker(self):
        return (
            self.toml("rtu")
            + '[point.is_open]\ndevice = "rtu"\nat = "discrete 0"\n[point.lockout]\ndevice = "rtu"\nat = "discrete 1"\n'
        )


# The questions of docs/gateway.md, and how an operator puts each.
def shed(write="", propose="{ below = 49.5 }", more=""):
    return (
        '[question.shed]\npoint = "frequency"\namounts = [0, 100, 10]\nvote = [{ below = 49.0, choose = 60 }, { below = 49.5, choose = 30 }]\n'
        + (f"propose = {propose}\n" if propose else "")
        + f"write = [{write}]\n"
        + more
    )


def restore(write="", propose=None):
    return (
        '[question.restore]\nrestores = "shed"\npoint = "frequency"\noptions = ["restore", "hold"]\nvote = [{ above = 49.9, choose = "restore" }]\notherwise = "hold"\n'
        + (f"propose = {propose}\n" if propose else "")
        + f"write = [{write}]\n"
    )


def feeder(write="", propose=None):
    return (
        '[question.feeder]\npoint = "frequency"\noptions = ["open", "close", "hold"]\nvote = [{ below = 49.5, choose = "open" }, { above = 49.9, choose = "close" }]\notherwise = "hold"\n'
        + (f"propose = {propose}\n" if propose else "")
        + f"write = [{write}]\n"
    )


SHED, RESTORE, FEEDER = (
    ("--body", "shed", "--amounts", "0:100:10"),
    ("--body", "restore", "--options", "restore,hold"),
    ("--body", "feeder", "--options", "open,close,hold"),
)
STAGE_1, STAGE_2 = (
    '{ device = "rtu", at = "coil 0", at_least = 30, value = 1 }',
    '{ device = "rtu", at = "coil 1", at_least = 60, value = 1 }',
)
RECLOSE = '{ device = "rtu", at = "coil 0", when = "restore", value = 0, lockout = "lockout" }'
ONE_COIL = '{ device = "rtu", at = "coil 0", when = "open", value = 1 }, { device = "rtu", at = "coil 0", when = "close", value = 0 }'
TRIP_AND_CLOSE = (
    '{ device = "rtu", at = "coil 20", when = "open", value = 1, confirm = "is_open" }, '
    '{ device = "rtu", at = "coil 21", when = "close", value = 1, confirm = "is_open", confirm_value = 0 }'
)


def build(name):
    """Builds NAME.go, which lies beside this file, against the checkout."""
    import json

    json.dump(
        {"Replace": {f"{CHECKOUT}/cmd/zz{name}/main.go": f"{HERE}/{name}.go"}},
        open(name + ".overlay", "w"),
    )
    sp.run(
        [
            "go",
            "build",
            "-buildvcs=false",
            "-overlay",
            f"{W}/{name}.overlay",
            "-o",
            f"{W}/{name}",
            f"./cmd/zz{name}",
        ],
        cwd=CHECKOUT,
        check=True,
    )
    return f"{W}/{name}"


def liar(host):
    """Starts liar.go before a host's API, and returns its socket. The file `lie` steers it."""
    bg([build("liar"), f"{W}/liar.sock", f"{W}/s{host}/api.sock", f"{W}/lie"], "liar.log")
    must(lambda: os.path.exists("liar.sock"), 10, "the proxy listens")
    return f"{W}/liar.sock"
