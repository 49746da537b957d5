# `qmesh orders`, and a mesh in one command

**Problem.** Only Go had the actuator. The Python example verified each tally by itself, in 178 lines, and forgot at each start what it had done.

| Question | Rejected, by reasoning | Chosen |
| --- | --- | --- |
| Other languages | Libraries: each would need the actuator's rules for crashes and clocks again | The actuator as a child, with lines of JSON |
| An answer that comes after the expiry | Go on without it: a late `done` would finish the next order | Wait, as for a Go function that ignores its context |
| An answer that nothing asked for | Keep it for the next order, as `yes done` would need | It ends the command |
| A missed order | Only print it: a program that dies with the line in its pipe would never hear | It takes `done` too |
| A line that waits in the pipe | A call to confirm it | It carries its time, and the program answers `retry` to an old one |

The Python example's tests with made-up verdicts went with its verifier. The actuator's own tests have those cases: an order that is dated ahead, and one that cannot be judged yet.

`qmesh init --run` was ready in 2.1 s, and in 3.8 s at each of three later starts, since a host votes only from its second slot. With a period of 1 s it took 0.8 s, and 1.8 to 1.9 s, so that is its default.
