# SU5: a mesh that an attack has overloaded lists honest suspects

State: open

Known issue (Watching): While an attack overloads most relays, `qmesh suspects` can list honest ones, though not as confirmed. Inspect a host before you avoid it.

Found by one play of `field-hardware` with no messages, and 30 droppers from 2 s. It saved 45 of 960 rounds, and did not recover in 46 s: [KL9](KL9-signed-floods-fill-the-processors.md). A play is harsher on floods than real hosts.
The list had 12 hosts, of which 4 dropped. Five honest ones were "repeated", and none was confirmed.

It is not traced, and has no test. Such reports move no path and take no vote.
