# Packet loss in the lab

Radio and cellular links lose about 1% of their packets. The lab's links sit above TCP, so they cannot drop one. `tcpmodel` says what TCP would make of it:
a lost segment holds up all that follows until it has been sent again, and loss caps the rate. Real and played runs share that model. It was first written from the RFCs alone, and then held against the kernel.

## The method

[`realtcp`](patches/real-tcp-under-loss.patch) runs in a network namespace, with the hosts' own socket options. nftables drops packets at random, both ways, acknowledgements too.
The kernel had no netem, so a TUN device gives each line its rate, its delay and a queue of 100 packets. Each case is 12 connections for 240 s, with writes at random moments in both directions.
It ran once under Reno and once under BBR, on Linux 7.3. **CUBIC, which Debian uses, was not measured:** the machine does not let a namespace choose it.

Milliseconds from a write until it has been read, as p90 / p99 / p99.9. The medians agree within 10 ms.

| Line | Writes | Reno | BBR | First model | Calibrated |
| --- | --- | --- | --- | --- | --- |
| 256 kbit/s, 70 ms, 1% | 200 bytes, 1 a second | 80 / 230 / 808 | 81 / 283 / 602 | 76 / 316 / 416 | 76 / 364 / 486 |
| | 400, 10 | 97 / 292 / 491 | 95 / 298 / 583 | 88 / 310 / 422 | 88 / 312 / 492 |
| | 400, 35 | 172 / 318 / 465 | 137 / 307 / 404 | 106 / 275 / **763** | 106 / 271 / 353 |
| | 6,000, 1 | 447 / 782 / 1,272 | 448 / 976 / 1,585 | 413 / 599 / 818 | 413 / 615 / **747** |
| 1 Mbit/s, 50 ms, 1% | 400, 10 | 57 / 194 / 404 | 57 / 195 / 426 | 53 / 237 / 353 | 53 / 237 / 403 |
| | 800, 60 | 143 / 310 / 621 | 90 / 201 / 260 | 69 / 195 / 678 | 71 / 190 / 245 |
| 1 Mbit/s, 50 ms, 5% | 400, 10 | 162 / 453 / 818 | 160 / 411 / 670 | 179 / 660 / **1,905** | 162 / 390 / 742 |
| 10 Mbit/s, 4 ms, 1% | 400, 10 | 6 / 27 / 231 | 7 / 32 / 233 | 4 / 78 / 212 | 4 / 74 / 216 |
| | 800, 60 | 7 / 27 / 114 | 8 / 25 / 69 | 4 / 31 / **326** | 4 / 26 / 67 |

| kbit/s of a steady stream | Reno | BBR | First model | Calibrated |
| --- | --: | --: | --: | --: |
| 256 kbit/s, 70 ms, no loss | 248 | 245 | 256 | 256 |
| the same, 1% | 244 | 243 | 253 | 253 |
| 1 Mbit/s, 50 ms, 1% | 847 | 935 | 990 | 926 |
| the same, 5% | 420 | 896 | 634 | 414 |

## What was wrong

- **I took a second loss of one segment to cost a doubled timeout.** Linux notices it from later segments, as it does the first. Only a quiet line waits for the timer.
- The timer of a lone segment is nearer to 200 ms and one and a half round trips than to one.
- The textbook's factor of 1.22 in the formula of Mathis and others gave Reno half as much again as it got. 0.8 fits.

## What is still too kind

- A loss shrinks the window, so the next burst takes a further round trip. The slowest bursts are up to twice as slow as emulated.
- The headers of TCP and IP take none of an emulated line's rate. That is 4% of a stream, and more of small frames. The figures under `links` do count them.

## The checker

A lossy link has the room for messages that the model's rate leaves. A round's trips now count 256 bytes at each link's rate, and the least mean stall: one round trip for each loss.
That is 1.4 ms on a cellular link, so at 1% hardly a round is excused. I did not excuse a round for the stalls that it really met. The mesh must have slack for those.
