# QE1: a restart behind a slow link raised a twin alarm

State: fixed

Found by a model-run test of containment, on real hosts.

**How it showed.** Frames waited 2.5 s on one link. After a plain restart that neighbour showed the host as `twin`, until its key was rotated.

**Cause.** The new announcement went round by quick links. The old process's last frames then came one by one, and 2 s of them counted as a process that still ran.

**Fix.** The neighbour ends the connection after half of that time. Only a process that runs can make another.

**Test.** `TestRestartBehindASlowLinkRaisesNoAlarm`.

**Cost.** A true twin is reported later by the time that it takes to connect again.
