# Near replies wait for far ones

**Problem.** A step ends when the quorum's last reply comes. A near reply that is passed on at once gains nothing, and costs a frame at each hop.

**Choice** (59c7d5e). A call names its tree's depth and a time. Each relay holds replies for its share of that time, the nearest longest, and sends them with the next frame that it must send anyway.

The prototype knew each link's delay. A real host does not, so the time is a share of the caller's quickest recent step. The share must be well under 1, since a hold lengthens the very steps that it is measured on.
It is the caller's word, and delays only the replies to that caller.

Tidewater's rounds without messages, on 320 cores, once each:

| Share | p50 ms | p99 ms | Core a host |
| --- | --: | --: | --: |
| none | 422 | 586 | 0.082 |
| 80% | 376 | 505 | 0.074 |

We had feared that the hold made calm rounds slow, and it made them faster. Under attack, 40% with closer frames missed 10 and 3 owed rounds where 80% missed 19 and 6, and calm
periods had 12% more frames. So the share is 50%.
