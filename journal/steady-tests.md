# Tests that do not fail by chance

**Problem.** One run of CI failed in a test of the lab's slow processor. It burned by the process's clock, and the code under test charged the
thread's. Rerunning tests on a busy machine had not shown that, and a run of everything at a load average of 300 showed nothing either.

## How we looked

| Method | Found |
| --- | --- |
| All tests on a machine with 300 waiting threads; the tests of real hosts on one core beside three busy loops | nothing |
| Reading each test that uses real time | Go's fuzzer, and several tests with a margin of 2 or 3 s |
| The race detector on a busy machine | two tests |
| Freezing a test and all its processes at random, for up to 4 s every second or so | eight tests, and two faults of the product |
| Running each simulated test twice, and comparing how often each statement ran | nothing: only five scans of a map differ, and their order changes no result |

We expected load to be the best probe. It slows everything evenly, and a test that waits for a condition does not mind. A stall
passes a deadline between two steps, which is what a shared CI machine does.

## The causes

| Kind | Cure |
| --- | --- |
| A round that had to succeed had a deadline of 1 to 3 s, because `qmesh init` tied it to the period | a long deadline with a short period |
| Hosts inside a test noticed that other tests had the processor, and refused messages | those hosts report no overload |
| A test asserted at once what a host learns a little later | it waits for the condition |
| SIGSTOP returns before a process has stopped, so a paused host could still vote | wait for the stop |
| The lab judges promises with time limits | such runs have the machine to themselves, in `.ci/check-long`. A stall there still fails them, and should |
| Go's fuzzer reports the end of its own time as a failure: 10 of 300 runs of an empty target on a busy machine, with 14 targets in CI | that one message is ignored. A count in place of a time would not do, since targets range from 3 to 20,000 runs a second |

Two failures were the product's. An opener that had pruned all of an authority's rounds signed its next motion as the first ever, so `qmesh decisions` left out
the pruned rounds and exited 0. And a gateway logged only a point's first fault, which could be "nothing has been read yet" for good, in place of "not authorized".

## Time

`go test ./...` took 6 min 22 s on two cores. Three tests of real hosts and twelve simulated ones used over half of its processor time. Profiles of the simulator were
flat, with the collector and SHA-256 at 10 to 20% each, so there was no set-up to share. Sweeps are now sampled, and run whole in `.ci/check-long`.
Tests that mostly wait run six at a time. It now takes 3 min 21 s on two cores, with the packages already compiled.
