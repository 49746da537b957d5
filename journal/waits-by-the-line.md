# Readers' waits go by the declared lines

**Problem.** A reader gave each request 2 s, then stopped listening and asked again. On a long or thin path no answer counted, and the repeats kept the line full.
[IM8](bugs/IM8-far-gateway-never-trips.md), IM9, IH2, IH5 and IS4 were all this.

**Rule.** A wait is its old fixed part, plus the path's declared round trip, plus the time in which answers have held its thinnest line (`history/ways.go`, `manifest/ways.go`).
Surveys take turns, at two thirds of the busiest line to the median voter. A page holds the line for 0.4 s or a round trip. With nothing declared, the waits are as before.

| Two lines to five voters, simulated | 70 tallies in one listing, before | Now |
| --- | --- | --- |
| 128 kbit/s, 20 ms | none | all, in 7 s |
| 32 kbit/s, 150 ms | none | all, in 37 s |
| 19 kbit/s, 150 ms | none | all, in 61 s |
| 1 Mbit/s, 550 ms | none | all, in 9 s |
| the same, not declared | none | all, in 10 s |
| 128 kbit/s, not declared | none | 30, and the rest at later listings, by reading |

The times are from before a frame's own bytes counted towards a wait.

**A close** needs a listing and the voters' signed word, both fresh. With only that rule, real gateways behind such lines tripped and never closed.

| Change | One line of 1.1 s | Two of 32 kbit/s | One of 19 kbit/s |
| --- | --- | --- | --- |
| the host's waits alone | stays open | stays open | stays open |
| a far actuator does not ask for its host's newest round | closes | stays open, and closed in a traced run | stays open |
| it leaves new slots to its stream | closes | stays open | stays open |
| the host keeps what it has just read, and the gateway waits by the lines | closes | closes | closes |

Each cell is one run, and in the last row the trips took 8, 5 and 10 s. An actuator learns its host's name from that host, so a compromised one can claim to be the manifest's farthest.
It gains nothing once it has told the truth in that run, under that manifest. `TestSlowWordOfTheVotersCountsOnlyOnAHostThatHasAlwaysBeenFar` shows both.

| Option | Why not |
| --- | --- |
| Brief pages for all readers | A fast line would take eight times the round trips, and voters take brief pages for a crowd that compares |
| Pace by the thinnest line to any voter | One voter on a thin spur would slow every host's reads |
| Wait while a page's parts keep coming | A liar could drip 32 parts on a fast line. By the declared rate it gains nothing there |
| Count only the answers' payload | 2 of 59 reads still failed on 32 kbit/s, since a short answer is mostly frame |

**Left.** A survey costs about 0.5 kB for each voter, each way, so 100 voters take 20 s of a line of 32 kbit/s. `plan` does not know who follows what, and counts none of it.
Orders then come that late, and may be told as missed.
