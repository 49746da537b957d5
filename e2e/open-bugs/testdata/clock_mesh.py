"""A real qmesh network on loopback, set up as docs/operating.md says, inside namespaces of its own.

A script calls run(main). It exits 1 if the bug shows, 0 if the product is right, and 2 if the set-up failed.
"""

import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

CONTROL = "--control" in sys.argv[2:]
BIN = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else ""
CHECKOUT = os.getcwd()
HERE = os.path.dirname(os.path.abspath(__file__))


class SetUp(Exception):
    pass


def need(condition, what):
    if not condition:
        raise SetUp(what)


def run(main):
    """main returns (bug_shows, words)."""
    if not os.access(BIN + "/qmesh", os.X_OK):
        print("usage: SCRIPT BIN_DIR [--control]")
        sys.exit(2)
    if "QM_WORK" not in os.environ:
        work = tempfile.mkdtemp(prefix="qm")
        try:
            code = subprocess.run(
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
                    os.path.abspath(sys.argv[0]),
                    *sys.argv[1:],
                ],
                env={**os.environ, "QM_WORK": work},
            ).returncode
        finally:
            if os.environ.get("QM_KEEP"):
                print("kept", work, file=sys.stderr)
            else:
                shutil.rmtree(work, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(code, 2))
    sys.stdout.reconfigure(line_buffering=True)
    try:
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.chdir(os.environ["QM_WORK"])
        os.environ["XDG_STATE_HOME"] = os.path.abspath("state")
        bug, words = main()
    except Exception as e:
        if not isinstance(e, SetUp):
            traceback.print_exc()
        print("SET-UP FAILED:", e)
        os._exit(2)
    print(("BUG: " if bug else "RIGHT: ") + words)
    os._exit(11 if bug else 10)


def until(test, seconds):
    end = time.time() + seconds
    while True:
        found = test()
        if found or time.time() > end:
            return found
        time.sleep(0.2)


def q(*args, check=True, timeout=60, env=None, input=None, prefix=()):
    try:
        r = subprocess.run(
            [*prefix, BIN + "/qmesh", *map(str, args)],
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
            env=env and {**os.environ, **env},
            input=input,
        )
    except subprocess.TimeoutExpired as e:
        r = subprocess.CompletedProcess(args, 124, (e.stdout or b"").decode(), "timed out")
    need(not check or r.returncode == 0, f"qmesh {args}: {r.returncode} {r.stdout}{r.stderr}")
    return r


class Unix(http.client.HTTPConnection):
    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.path)


def call(n, credential, method, body=None, timeout=15):
    c = Unix("localhost", timeout=timeout)
    c.path = f"s{n}/api.sock"
    try:
        c.request(
            "POST",
            "/qmesh.v1." + method,
            json.dumps(body or {}),
            {"Authorization": "Bearer " + credential, "Content-Type": "application/json"},
        )
        return json.loads(c.getresponse().read())
    except (OSError, ValueError, http.client.HTTPException) as e:
        return {"code": "no answer", "message": str(e)}
    finally:
        c.close()


def ring(n):
    return [(i, i % n + 1) for i in range(1, n + 1)]


class Net:
    """Hosts s1, s2... with agents a1, a2..., who vote in "north"."""

    def __init__(self, links, proposers=(1,), config="", first=(), more_rows=()):
        self.links, self.proposers, self.config, self.procs, self.rounds = (
            list(links),
            proposers,
            config,
            {},
            0,
        )
        self.more_rows = list(more_rows)
        os.makedirs("office/enrolments")
        for n in self.hosts():
            self.enrol(n)
        operator = q("keygen", "op.key", "--name", "op").stdout.strip()
        self.approve(self.draft("first", "--operator", operator, *first))
        self.identity = (
            q("manifest", "verify", "office/manifests/000001.manifest")
            .stdout.split("network ")[1]
            .split()[0]
        )

    def hosts(self):
        return sorted({h for link in self.links for h in link})

    def enrol(self, n, *more, office="office"):
        q(
            "enrol",
            f"s{n}",
            "--dir",
            f"s{n}",
            "--address",
            f"127.0.0.1:{7400 + n}",
            "--out",
            f"{office}/enrolments/s{n}.enrolment",
            *more,
        )
        with open(f"s{n}/config.toml", "w") as f:
            f.write(self.config)

    def draft(self, note, *more, office="office", **how):
        with open(office + "/topology.csv", "w") as f:
            f.write("a,b\n" + "".join(f"s{a},s{b}\n" for a, b in self.links))
        with open(office + "/inventory.csv", "w") as f:
            f.write(
                "agent,host,authority,role\n"
                + "".join(
                    f"a{n},s{n},north,{'both' if n in self.proposers else 'voter'}\n"
                    for n in self.hosts()
                )
                + "".join(r + "\n" for r in self.more_rows)
            )
        file = note.replace(" ", "-") + ".manifest"
        q("manifest", "draft", file, "--dir", office, "--note", note, *more, **how)
        return file

    def approve(self, file, office="office"):
        q("manifest", "sign", file, "--dir", office, "--key", "op.key")
        q("manifest", "install", file, "--dir", office)
        return file

    def change(self, note, *more, at=1):
        q("manifest", "publish", self.approve(self.draft(note, *more)), "--dir", f"s{at}")

    def install(self, n, office="office"):
        q(
            "manifest",
            "install",
            *sorted(
                f"{office}/manifests/{f}"
                for f in os.listdir(office + "/manifests")
                if f.endswith(".manifest")
            ),
            "--dir",
            f"s{n}",
        )

    def start(self, n, *attack, command=None, **how):
        if not os.path.isdir(f"s{n}/manifests"):
            self.install(n)
        command = command or (
            [BIN + "/qmesh-lab", "intruder", f"s{n}", *attack]
            if attack
            else [BIN + "/qmesh", "run", "--dir", f"s{n}"]
        )
        self.procs[n] = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=open(f"s{n}.log", "a"), **how
        )

    def stop(self, n, how=signal.SIGTERM):
        p = self.procs.pop(n)
        p.send_signal(how)
        p.wait()

    def is_ready(self, n):
        return q("status", "--ready", "--dir", f"s{n}", check=False, timeout=5).returncode == 0

    def ready(self, *hosts, seconds=30):
        for n in hosts:
            need(
                until(lambda: self.is_ready(n), seconds),
                f"s{n} never became ready: "
                + q("status", "--ready", "--dir", f"s{n}", check=False).stdout,
            )

    def up(self):
        for n in self.hosts():
            if n not in self.procs:
                self.start(n)
        self.ready(*self.hosts())

    def credential(self, n, *which):
        return q("credential", *which, "--dir", f"s{n}").stdout.strip()

    def round(self, at=1, voters=None, timeout="8s", more=()):
        """Proposes a motion on which all vote yes, and returns the finished `qmesh propose`."""
        self.rounds += 1
        motion = f"motion-{self.rounds}"
        votes = [
            subprocess.Popen(
                [
                    BIN + "/qmesh",
                    "vote",
                    motion,
                    "yes",
                    "--as",
                    f"a{n}",
                    "--dir",
                    f"s{n}",
                    "--timeout",
                    "15s",
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for n in voters or list(self.procs)
        ]
        time.sleep(0.4)
        r = q(
            "propose",
            "north",
            motion,
            "--as",
            f"a{at}",
            "--dir",
            f"s{at}",
            "--timeout",
            timeout,
            *more,
            check=False,
        )
        for v in votes:
            v.kill()
            v.wait()
        return r

    def message(self, a, b, seconds=8):
        """Reports whether a message from agent a reaches agent b in time, and what the sender printed."""
        text = f"hello-{time.time()}"
        listener = subprocess.Popen(
            [BIN + "/qmesh", "listen", "--as", f"a{b}", "--dir", f"s{b}"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        r = q(
            "send",
            f"a{b}",
            text,
            "--as",
            f"a{a}",
            "--dir",
            f"s{a}",
            "--expiry",
            f"{seconds}s",
            check=False,
            timeout=seconds + 10,
        )
        listener.terminate()
        return text in listener.communicate()[0], " ".join((r.stdout + r.stderr).split())


def clock_off_by(seconds):
    """Returns a prefix for a command whose wall clock alone is wrong, and a function that changes by how much. Nothing else sees it."""
    import struct

    name = os.path.abspath(f"clock-{time.time_ns()}")
    need(shutil.which("cc") and shutil.which("qemu-x86_64"), "needs cc and qemu-x86_64")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-O1", "-o", name + ".so", "-x", "c", "-"],
        check=True,
        text=True,
        input="""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *off;
__attribute__((constructor)) static void map(void) { off = mmap(0, 8, PROT_READ, MAP_SHARED, open("%s", O_RDONLY), 0); }
int clock_gettime(clockid_t id, struct timespec *t) {
  int failed = syscall(SYS_clock_gettime, id, t);
  if (!failed && off && id == CLOCK_REALTIME) t->tv_sec += *off;
  return failed;
}"""
        % name,
    )

    def set_to(seconds):
        fd = os.open(name, os.O_WRONLY | os.O_CREAT)
        os.pwrite(fd, struct.pack("q", seconds), 0)
        os.close(fd)

    set_to(seconds)
    return [
        "env",
        f"LD_PRELOAD={name}.so",
        "qemu-x86_64",
        "-cpu",
        "max",
        "-U",
        "LD_PRELOAD",
    ], set_to


class RTU:
    """See rtu.py."""

    def __init__(self, port):
        self.port, self.file = port, os.path.abspath(f"rtu{port}.commands")
        open(self.file, "w").close()
        self.start()

    def start(self):
        self.p = subprocess.Popen(
            ["/usr/bin/python3", "-B", HERE + "/rtu.py", str(self.port), self.file],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        need(
            until(lambda: ":%04X 00000000:0000 0A" % self.port in open("/proc/net/tcp").read(), 30),
            "the RTU does not listen",
        )

    def stop(self):
        self.p.kill()
        self.p.wait()

    def hertz(self, hz):
        import struct

        pdu = struct.pack(">BHHBH", 16, 101, 1, 2, round(hz * 1000))
        with socket.create_connection(("127.0.0.1", self.port), 5) as c:
            c.sendall(struct.pack(">HHHB", 1, 0, len(pdu) + 1, 1) + pdu)
            c.recv(300)
        time.sleep(1)

    def commands(self):
        """(true time, "open" or "close") for each command that came."""
        return [
            (float(t), "open" if at == "20" else "close")
            for t, _, at, _ in map(str.split, open(self.file))
        ]


def order(meter, id, winner, valid, authority="north"):
    """Has an operator's motion saved with that winner, and returns when it expires, at the latest."""
    meter.hertz(49.3 if winner == "open" else 50)
    r = q(
        "propose",
        authority,
        id,
        "--as",
        "a1",
        "--dir",
        "s1",
        "--body",
        "feeder",
        "--options",
        "open,close,hold",
        "--valid-for",
        f"{valid}s",
    )
    need(winner in r.stdout.splitlines()[0].replace(id, ""), r.stdout)
    return time.time() + 2 + valid


def full_mesh(n):
    return [(a, b) for a in range(1, n + 1) for b in range(a + 1, n + 1)]


def saved_round(net, tries=4, **how):
    """Saves a round, and returns its id."""
    for _ in range(tries):
        r = net.round(**how)
        if r.returncode == 0:
            return f"motion-{net.rounds}"
    raise SetUp("no round is saved: " + r.stdout + r.stderr)
