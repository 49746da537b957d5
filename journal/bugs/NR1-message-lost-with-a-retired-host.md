# NR1: A queued message is lost with no gap when its sender moves and its host is retired

State: open

Found by a model-run test of messages.

**Cause,** by reading. The manifest ends the old host's links, and a receiver waits only for former hosts that are still in the mesh (`mailbox/moved.go`). `publish` does not wait for that host's messages. No fix was tried.

**Test.** `queued-message-lost-when-its-host-is-retired.py`, an expected failure.
