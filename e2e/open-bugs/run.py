"""Runs the tests of list.toml, which are expected to fail. .ci/check-open-bugs starts it."""

import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

TRIES = 3


@dataclass
class Test:
    """An entry of list.toml, which explains the fields."""

    bug: str
    command: str
    race: bool
    shows: str = "^BUG: "
    never: str = "(?!)"
    cores: int = 2
    limit_s: int = 600


class Cores:
    """Lends processor cores, each to one test at a time."""

    def __init__(self) -> None:
        self.free = sorted(os.sched_getaffinity(0))
        self.count = len(self.free)
        self.returned = threading.Condition()

    @contextmanager
    def take(self, count: int) -> Iterator[list[int]]:
        with self.returned:
            self.returned.wait_for(lambda: len(self.free) >= count)
            taken, self.free = self.free[:count], self.free[count:]
        try:
            yield taken
        finally:
            with self.returned:
                self.free += taken
                self.returned.notify_all()


def run_once(test: Test, cores: list[int]) -> tuple[str, str]:
    """Returns "shows", "shows another bug", "passes" or "cannot run", and the evidence."""
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile() as output:
        process = subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), "bash", "-c", test.command],
            env={**os.environ, "OUT": f"{folder}/out"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        with suppress(subprocess.TimeoutExpired):
            process.wait(test.limit_s)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        status = process.wait()
        output.seek(0)
        lines = output.read().decode(errors="replace").splitlines()
    for at, line in enumerate(lines):
        if re.search(test.never, line):
            return "shows another bug", "\n".join(lines[at : at + 20])
    if status == 0:
        return "passes", ""
    symptoms = [line for line in lines if re.search(test.shows, line)]
    if status > 0 and symptoms:
        return "shows", "\n".join(symptoms[:20])
    return "cannot run", "\n".join([*lines[-30:], f"status {status}"])


def check(test: Test, cores: Cores) -> bool:
    """Reports whether a test ends as the list expects, in one of its tries."""
    if test.cores > max(cores.count, Test.cores):
        print(f"{test.bug} is left out, since it needs {test.cores} cores: {test.command}")
        return True
    with cores.take(min(test.cores, cores.count)) as taken:
        for _ in range(TRIES):
            began = time.monotonic()
            verdict, evidence = run_once(test, taken)
            head = f"{test.bug} {verdict} ({time.monotonic() - began:.0f} s): {test.command}"
            shown = [line[:240] for line in evidence.splitlines()]
            print("\n    ".join([head, *shown]) + "\n", end="", flush=True)
            if verdict == "shows" or (verdict == "passes" and test.race):
                return True
            if verdict == "shows another bug":
                break
    return False


def main(bugs: list[str]) -> None:
    listed = tomllib.loads(Path(__file__).with_name("list.toml").read_text())["test"]
    tests = [Test(**entry) for entry in listed if not bugs or entry["bug"] in bugs]
    if unknown := set(bugs) - {test.bug for test in tests}:
        sys.exit(f"list.toml has no test of {', '.join(sorted(unknown))}")
    tests.sort(key=lambda test: -test.cores)
    cores = Cores()
    with ThreadPoolExecutor(cores.count) as pool:
        ends = list(pool.map(lambda test: check(test, cores), tests))
    wrong = [test for test, expected in zip(tests, ends, strict=True) if not expected]
    for test in wrong:
        print(f"FAILED: {test.bug} is fixed, cannot run, or shows another bug: {test.command}")
    sys.exit(1 if wrong else 0)


if __name__ == "__main__":
    main(sys.argv[1:])
