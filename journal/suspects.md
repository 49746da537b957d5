# Naming suspects on every host, and asking far regions only when somebody looks

**Problem.** A relay dropped and slandered for 24 minutes among 60 hosts, and after 2 and after 10 minutes none of the other 59 named it. Suspicion lived in each sender's router, halved every 10 s, and faded as soon as paths avoided the relay.
It was also hidden for two minutes after any start or outage anywhere, which at 3,000 hosts is always. Meanwhile every summary of rounds flooded every host, spurs included.

## Evidence

| Option | Result |
| --- | --- |
| Remember the routers' odds, and publish them | Not built. One loss on a path of five relays gives each 6 to 17%, and the sender then leaves the path, so nothing more is learned. Calm meshes with messages show such losses several times a minute |
| **Test the path: a trace, and then a trial of one relay with as many probes to it as through it.** Chosen | The dropper or delayer is confirmed within the minute. Tests go on after paths have left, so "last seen" stays true |
| Neighbours compare counts of packets passed on | Not built. It would place a relay that drops only replies to within one link. It needs counters by three hosts on the relay's hot path, and windows that agree |
| Neighbours count a host's own junk and floods. Chosen too | Only what the neighbour itself signed or repeated counts, so nobody can frame it by sending junk through it |

A relay that passes probes is named from the tree's odds alone, and is never confirmed. So it opens a ticket, and pages nobody.

An outage now excuses only losses whose own path it lay on. A loss waits 9 s for that, since a paused host takes 7 s to be reported.

**Wrong guesses.**

- An undeclared link of 1.5 s each way had three hosts confirm the relay before it, and its ends accuse each other of refusing audits. An echo now carries the round trip that its last link's heartbeats show. The price: a relay that holds its own heartbeats back too looks like slow links, and is named only from losses.
- The first run of 30 draws missed three attackers, and I blamed thresholds and a cap on the trace. Both were loosened, for good reasons of their own, and three draws still failed. In those the attacker had relayed only while the mesh started, so it harmed nothing. The test now draws among relays that carry traffic afterwards.
- I took a voter's silence to say nothing of a relay that passes probes. But a round that has its quorum asks for no flood, and the next tree leaves the relay. So a dropper of one voter's replies was never named, in one draw of ten. A silence now counts as a loss if that voter is heard by another path within 10 s.
- A limit on echoes for each link would have let colluders frame a relay, by using up the share behind it. The limit is for each asker, and past a total an echo only changes class.
- A host behind a relay that drops everything said "no suspect". It now says that no opener has answered it.

**An hour of calm** on 30 slow hosts that share three cores, with 152 kills and pauses, in one played run: no suspect was confirmed, two were repeated, and two were seen once. A later build had three repeated, and five once silences counted as losses. Each had two seen once, and none confirmed.

**By the manual,** on ten real hosts, once: a dropper and slanderer was confirmed 50 s or less after it began. It was avoided, revoked and readmitted, and all 83 proposals were saved. A revocation of four hosts was refused.

## Who hears what

| Option | Why not, or why |
| --- | --- |
| Every host answers each poll | 3,000 signatures for each scrape, and spurs pay |
| Only hosts with news answer, by the question's trail | A dropper on the trail hides the reports against itself, and silence looks like good news |
| Openers answer for their regions | Three colluding openers hide a region |
| **The same, with a signed receipt, and a flood if none comes.** Chosen | An attack, or more than eight watchers, brings back the floods of before, and no more |

Lost links and the faults that stop a host still cross the whole mesh. Trees, manifests and releases act on them in any region, and a report that kept to a ring would miss an opener whenever the dead host had split that ring. They cost nothing while all is well.

Played on 800 hosts, with 40 regional authorities of 20, for 32 s. Seeds 1, 2 and 3, old and new in turn. Every round was saved.

| Bytes a second | Before | After | With three watchers |
| --- | --- | --- | --- |
| The watch's floods, at the mean host | 923, 815, 882 | 35, 32, 34 | 45, 41, 44 |
| The same, at the median host with one link and no vote | 927, 815, 884 | 0, 0, 0 | 9, 9, 9 |
| All frames of that host | 3,481, 3,230, 3,365 | 1,444, 1,392, 1,421 | 1,426, 1,417, 1,446 |
| All frames of the mean host | 20,438, 20,004, 20,300 | 16,665, 16,727, 16,654 | 16,852, 16,870, 16,856 |

The price is that the first look at a host takes 2 s, and 3.8 s at 3,000 hosts. Nothing here was run at that size.

## A flood in the log

| Option | Why not, or why |
| --- | --- |
| Give flooded segments a share, and drop them whole | Keeps what came before, but loses the others' traffic during the flood, which shares its blocks |
| Keep brief records of them | Those list no packets |
| Thin records as they are written | Audits need them whole |
| **A share, and thin the older ones once the log is full.** Chosen | In the test, all but at most two of 1,500 honest packets outlast the flood, against 330 |

A flood can still take the oldest quarter of a full log, and one that is slower than a log a day counts as ordinary traffic. Two neighbours that flood evenly are not told apart from a busy host.

## Honest relays

A model-run test by one who had not built this played honest meshes in trouble: 30 hosts for 150 s, and ten for the split. Each figure counts the honest hosts that were seen once, repeated and confirmed, in one play.

| Trouble | Before | With hints and excuses |
| --- | --- | --- |
| A split of 80 s, on 512 kbit/s | 10, 8, 0 | 0, 0, 0 |
| Messages that overfill 512 kbit/s | 24, 21, **8** | 0, 0, 0 |
| Six links that flap | 6, 8, **4** | 0, 0, 0 |
| Links that lose 3% | 11, 1, 0 | 2, 1, 0 |
| Slow and full disks; slow agents; one shared core | 0, 0, 0 | 0, 0, 0 |

[SU1](bugs/SU1-honest-relays-are-named-as-suspects.md) has the causes.

| Option | Why not, or why |
| --- | --- |
| Pass over a reporter whose losses fall everywhere | Not built. During the split they fell on one relay, and many droppers would hide each other |
| Give test packets a queue of their own | Not built. A fair share of a full thin link is still too little for them |
| Flood a report of each full or reset link | Not built. It costs most when links are full, and routes would act on it |
| **Each echo carries its host's excuses.** Chosen | It costs a few bytes, and only during a test. A liar could as well pass the tests, and is named once it keeps making excuses |

The price: a relay that drops only messages and pleads a full link, or delays and pleads overload, is never confirmed, and takes ten minutes to be repeated.

**Wrong guess:** that a message's timeout is a loss. Calm meshes have some, and two at once put an honest relay first in 2 of 30 draws. A timeout or two now count only if the path stays silent.

**A throttle hid flooders.** Once a neighbour that signs too many floods was read only in bursts, its silent seconds counted as good conduct. The drawn test still passed, on one refused audit.

## What tests cost

`field-hardware` without messages, played once each. The figures are for the 20 busiest of 800 slow hosts, in spans of 5 s, and count what held nothing but test packets.

| | Blocks | Frames |
| --- | --- | --- |
| Before, calm, just after the start | 15% | 10% |
| After, calm | 0.05% and 0.3% | 0.1% and 0.3% |
| After, for 35 s of 30 droppers | 0.05 to 0.4% | at most 0.15% |

Every unanswered question of a starting host had begun a trace in both classes. Now a test uses only the class that came to harm, so only openers send any as votes. A mere hint probes the path's end first, and once a minute.
Test packets that ride with others are still up to 10% of those hosts' packets. That was before a trial of messages also sent each exit one as a vote.

**The list is poor when the whole mesh is short of time.** In a like play, with the droppers after 8 s of load, it named 26 hosts after 46 s, and only 5 were among the 30 most central, which drop. Openers that are short of time run no tests, and others' test packets were lost beside the hubs.
Once each exit was also asked for its excuses as a vote, it named 12, and 4 of those drop. Five honest hosts were repeated, and none was confirmed. That play saved 45 of 960 rounds. We did not trace the losses that are left, and 118 overloaded hosts showed none.

## The promises, on fresh draws

| Promise | Run |
| --- | --- |
| A lone attacker among 30 to 200 is named in a minute | Five fresh seeds of ten attacks, on three builds: named on every host in 49, and each seed met the test's bar for first place. The miss was [SU3](bugs/SU3-only-relay-drops-replies-unnamed.md) |
| The same, for a relay that passes tests and drops only replies | 30 draws: named in 29, and the other lost no reply. It was first in 24, and tied or in doubt with its row in 3. The other 2 were the timeouts above |
| Calm on busy cores | A real hour of 30 hosts with 91 kills and pauses, on three cores shared with builds and plays, on a build from before the tests were made cheaper: 8 hosts seen once, and none repeated. The old build had 17 and 7 in 18 minutes |
| A split on thin links | Ten real hosts, 150 s apart on 576 kbit/s: one host seen once |
| Fifty slanderers | Among 150 hosts, with their links full of junk: the dropper was confirmed, and nobody else was listed but for junk |
| By the manual | Ten real hosts: all nine others named the dropper after 22 s, confirmed it after 52 s, and named no other for 4 minutes. It was avoided, revoked and readmitted, and all 200 proposals were saved. A revocation of four was refused |
| A voter behind the suspect | Eleven real hosts: `qmesh suspects` named the host that would be cut off |
| 3,000 hosts | Played with ten authorities of 60: three hosts that had heard nothing named the dropper 3.8 s after a first look. What revoking it would do took 0.13 s |

The dashboard's queries run against a real Prometheus. It has never been opened in Grafana, which we could not install.

## The last check

| Promise | Run |
| --- | --- |
| A lone attacker among 30 to 200 | 45 fresh draws, five of each attack but the next: named and first on every host in all |
| A relay that passes tests and drops only replies | 40 fresh draws: first in 34, so **short of nine in ten**. In the other six the list said that it could not tell the first host from the dropper. In one of those, only that remark named it |
| Calm on busy cores | A real hour of 30 hosts with 123 kills and pauses, on three cores shared with builds and plays. **It would have paged.** Nobody was listed for 35 minutes. Then other work starved the hosts, and for eight minutes a sixth of the rounds opened. One host was confirmed, and six were repeated in that spell and a later one |
| The same, played, with the fixes below | 152 kills and pauses: nobody was listed |
| Fifty slanderers | The simulated test passed on five fresh seeds |
| By the manual | Ten real hosts: the dropper was named after about 20 s and confirmed after about 50 s, and no other was named. It was avoided, revoked and readmitted, and all 81 proposals were saved. Two revocations that would have stopped voting were refused |

**The six draws.** In four, a single reply was lost in a row of two or three relays, which then had equal weights. In two, rows of five or more were seen from both ends.
Trees left the row at once, and tests pass such a relay, so nothing more could be learned within the minute. We left the ranking as it is. Only a test packet that looks like a reply could tell them apart.

**Overload** ([SU5](bugs/SU5-overloaded-mesh-lists-honest-suspects.md)). We played 300 hosts, 14 times slower than the reference, with 20 authorities and 12 droppers of half the votes, for 46 s.

| Hosts listed, all for tests that they failed while overloaded | Before | Once the tested relay's overload excuses lost messages |
| --- | --- | --- |
| Seed 16 | 5, of which 3 repeated | 0 |
| Seed 77 | 2, seen once | 0 |

Neither build listed a host for the votes that were dropped, and so a host that is short of time now says that its list may lack suspects.
After the real hour we let any host of the path make that excuse, since a tester that was overloaded by turns confirmed a relay in the simulator. The two plays were not repeated with that, nor was the play of 800 hosts.

**Wrong guesses.** That overloaded relays had shed the test packets: they shed none, and the echoes waited at the host beyond. And that starving 30 real hosts would show it again.
Two runs of 7 and 8 minutes on the old build listed nobody, and neither did two with the fixes. So those say nothing of the fix. The hour's hosts, which were older, showed it in two spells.

**The console's tests** once ran for 22 minutes under the race detector. We could not repeat that. On about half a core they ended within ten minutes, and two failed on a wait of one minute.
But five waits had no end: for Chromium to start, for it to close, for a host's loop, and two for a round that is quick enough. Each now has one, and a browser is killed after four minutes.
`TestAHostBehindADropperSaysThatItHearsNothing` failed once by chance. In 4 of 8 tries the leaf copied tallies from the dropper, and so heard something. The dropper now serves none, and it heard nothing in 12 of 12.
