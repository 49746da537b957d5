# One timeout could not serve a dial

**Problem.** A dial had 2 s for the name, the connection and each half of the greeting. That is right for a link that has gone silent, since healing
waits for the dial to fail. But a dead first name server takes 5 s, and a distant link takes more than 2 s for a round trip, so neither ever came up.

| Option | Verdict |
| --- | --- |
| A timeout that doubles with each failure | After a long outage, healing would wait up to 30 s. Not built. |
| The lower host dials patiently, and the higher one quickly | Fails where only one end can reach the other. Not built. |
| A dial that reaches 2 s goes on for 30, beside fresh ones; names are looked up apart and remembered | Built. At most two dials for each address. |

**Taking a neighbour's addresses in turn** failed twice. A dial to a dead address held the one slow place, so a backup with a round trip of 700 ms was cut off at 2 s again and again: 65 s to fail over.
And an address that led to another neighbour counted as a success, and replaced that neighbour's sound link. Each address now has its own two dials, and failing over to a round trip of 1.2 s takes 9 s.
A dial looks at the key before it greets. Only one address is greeted at a time, since two that finish together leave each end holding the connection that the other closed.

**A path that loses large packets** also loses the TLS handshake, which is over 1,400 bytes. Linux has no switch for MTU probing on one socket, but a dialler can ask for small segments both ways.
Doing that after any stalled handshake would also hit the links of a host that was only paused, so it needs the kernel's word that the bytes went unacknowledged. We first looked only at retransmissions,
and a test with a narrow veth never recovered: a packet that the machine itself drops counts as unsent.

**A slow link was dropped as silent** while it was full. We first suspected heartbeats queueing behind data. But liveness was also noted above TLS, which gives
nothing until a whole record has come, and 16 KiB take 5.5 s at 24 kbit/s. It is now noted beneath TLS, and the limit grows by four of the kernel's round trips. We made both changes at once,
and did not measure them apart. A message of 20 kB then crossed that link in 6 s with no drop.

**Listening** on an address that the machine lacks needed no retry loop: `IP_FREEBIND` lets the socket wait.

**Backup addresses.** A link kept whichever connection came last. So a satellite line that booted late finished a dial from the start, and replaced a sound fibre, and a link that had fallen back never returned.
The dialler now tells which address it used, and both ends prefer the earlier. Choosing by round trip was not built: two lines can have the same delay and a hundredth of the rate, and only the operator knows which is metered.
A return drops the frames in flight, as any new connection does. Our first guard against a flapping line did nothing, since a hanging dial went through as soon as the line was back: 316 connections in 100 outages. Those dials are now ended from the second fall on.
