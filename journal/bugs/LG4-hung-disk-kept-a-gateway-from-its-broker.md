# LG4: a hung disk kept a gateway from its broker

State: fixed

Found by a model-run test of the gateway's devices, on real hosts.

- **How it showed.** A gateway had a `ca_file`, and reads of its folder hung. The broker restarted. The gateway never dialled again, so a sag tripped nothing. It paged.
- **Cause.** Passwords and certificates were read before each connection, with no limit.
- **Fix.** They are read in the background, one read at a time. After 0.2 s the connection goes ahead with what they last held.
- **Test.** `TestDiskThatHangsKeepsNoConnectionWaiting`.
- **Cost.** On a hung disk each connection takes 0.2 s longer. On a slow one, a new password is used from the second try.
