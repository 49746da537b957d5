# One timeout could not serve a dial

**Problem.** A dial had 2 s for the name, the connection and each half of the greeting. That is right for a link that has gone silent, since healing
waits for the dial to fail. But a dead first name server takes 5 s, and a distant link takes more than 2 s for a round trip, so neither ever came up.

| Option | Verdict |
| --- | --- |
| A timeout that doubles with each failure | After a long outage, healing would wait up to 30 s. Not built. |
| The lower host dials patiently, and the higher one quickly | Fails where only one end can reach the other. Not built. |
| A dial that reaches 2 s goes on for 30, beside fresh ones; names are looked up apart and remembered | Built. At most two dials for each neighbour. |

**A slow link was dropped as silent** while it was full. We first suspected heartbeats queueing behind data. But liveness was also noted above TLS, which gives
nothing until a whole record has come, and 16 KiB take 5.5 s at 24 kbit/s. It is now noted beneath TLS, and the limit grows by four of the kernel's round trips. We made both changes at once,
and did not measure them apart. A message of 20 kB then crossed that link in 6 s with no drop.

**Listening** on an address that the machine lacks needed no retry loop: `IP_FREEBIND` lets the socket wait.
