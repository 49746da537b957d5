# How fast a channel sends

**Problem.** A 1 MiB message must fill a 3 Mbit/s link without seconds of queue, which would look like a dead path.
A steady flow of 100 kB a second must never fall behind on a long path. Loss comes too late as a signal, because a relay
queues 256 KiB for each destination.

**First try: a limit on delay (3443711).** The window shrank whenever a round trip was 150 ms above the shortest, down
to 16 KiB. It passed the slow-link test, and delivered everything on `grid30`. At 800 hosts the median was 82 ms and the
worst 12,000 ms, with CPU to spare: some flows fell behind for the whole run.

The wrong guess was that a longer round trip means a queue of our making. Relays hold packets to fill frames, which adds
hundreds of milliseconds on a long path at any load, so the window sat at its floor. A simulated chain of 16 links with
30 ms of jitter each reproduced it.

**Chosen: a limit on our own queued bytes (f18f795).** The window times the share of the round trip that is above the
shortest estimates how many of this channel's bytes are waiting, and the window shrinks past 64 KiB of them. A modest flow
is then blind to delay that it does not cause, and a bulk flow still backs off. Both tests pass: the chain keeps up, and
4 MiB over 3 Mbit/s uses over 70% of the link with under 15% of extra bytes. The price is that each bulk flow on such a
link adds up to 170 ms of queue for other messages of the same origin.

**Timeouts.** The first comes after 400 ms or more, and the next four do not back off, so that the router gets through its
disjoint paths and into a search within 2 s. Then the host tries each second while it has messages at stake. The other
host, which has only statuses to send, follows the sender's path and backs off to minutes.
