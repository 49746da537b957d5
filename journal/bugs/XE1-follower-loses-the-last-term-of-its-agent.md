# XE1: a follower loses the last term of its agent

State: fixed

Found by a model-run test of version 5, on real hosts.

It is [XH4](XH4-follower-silently-misses-pruned-tallies-once-its-agent-has-left.md), found a second time: 0 of 3 pruned tallies came in 110 s, and no error. That file has the cause, the fix and the tests.
