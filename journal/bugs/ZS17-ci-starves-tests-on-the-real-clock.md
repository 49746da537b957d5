# ZS17: CI starved tests on the real clock

State: fixed

Found by CI, which passed a build on one machine and refused it on another. In `check-race`, the test of an agent's share heard "503 no neighbour is connected" after 300 connections without a credential. The test had taken 183 s.

**Cause.** The test's four hosts shared one thread with three tests on the fake clock, which never rest. That thread had a niceness of 19, beside steps at 0.
A link ends after four silent seconds. The stall probe sleeps on a timer and needs almost no time, so it can run while a host's loop waits.

| Trial, under the race detector | Result |
| --- | --- |
| One thread, the test alone, 8 runs on two busy cores | All passed. A loop waited 2.3 s at most |
| That case repeated on one thread, beside tests on the fake clock | It took 4 to 5 s while they ran, and 0.3 s once they had ended |
| The same at a niceness of 19, beside a busy loop for 9 s in every 13 | Loops waited up to 8.8 s. In one run of four, two of the host's three neighbours dropped it as silent. The 503 needs all three, and did not show |
| The same with no connections | Loops waited 5 s all the same |
| Eight threads, no other test, a niceness of 0, three runs at once on two busy cores | 9 of 9 passed, with no stall |

The product is not the cause. Four real processes met 159 waves of 301 such connections in 40 s, and no link ended.
In that flood 1 of 88 calls of `qmesh status` lost its connection. It was not traced. Most likely 256 newer connections came before it had shown its credential.

**Fix.** That test runs first, in a process of its own with all threads. The other steps with limits on the real clock got their priority too: see [CI on eight cores](../ci-on-eight-cores.md). No test has changed.

**Test.** None can show it every time, since the cause is how the system shares its processors.

**Cost.** None to the product.
