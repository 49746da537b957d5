# An independent test of stand-down, sparing and switching by name

A model-run tester who wrote none of [the directives](directives.md) read their code, and then ran real hosts and gateways from the manual. Two substations had DNP3, and three Modbus. Breakers lagged by up to 5 s, stuck and refused.

**Time.** About 85 minutes for the three together, and not an hour on each: some of that went to [other checks](faults-of-version-6.md). The [first tester](second-reading-gateway.md) noted no time. By the commits it had about half an hour.

| Feature | Tried on real hosts | Found, and fixed |
| --- | --- | --- |
| Stand down | In a rotation; two sags in it; every state lost; a paused gateway; one whose host was down; two resumes on one host; an approval from before | [GA4](bugs/GA4-desk-misses-what-came-under-a-slow-clock.md), [GA5](bugs/GA5-desk-keeps-a-directive-whose-end-was-pruned.md), both by reading |
| `--except` | Bad names; while the other host leads; during a trip; in a stand-down; a sag; every state lost | [GA3](bugs/GA3-sparing-in-a-stand-down-sheds-too-much.md), [GA6](bugs/GA6-restore-that-spares-trips-another-feeder.md) |
| `open`, `close` | Bad names; a transfer; commands that cross; Ctrl-C; a killed host; reserves, with every state lost | [GA1](bugs/GA1-transfer-goes-on-before-a-slow-breaker-moves.md), [GA2](bugs/GA2-not-done-and-the-breaker-closes.md), [GA7](bugs/GA7-close-that-took-exits-1.md), [GA8](bugs/GA8-reserve-stays-open-after-a-close-by-hand.md) |
| `init --run` | Ready in 1.1 s, and in 1.8 to 2.0 s after Ctrl-C, a kill and a stop. Its line saved a tally each time | |
| `orders` | The Python example. 100 orders through 23 kills of the command and its host: each was heard of, and the 8 repeats were marked | |

No gateway closed against a stand-down, a hold by name, a lockout or a sag.

| Run | Result |
| --- | --- |
| The gateway's seeded test of directives: 10,000 seeds from 121921911 before the fixes, and 10,000 from 56323224 with all but GA8's | None fails. It has no reserve |
| Its seeded test of reserves: 500 from 173228126, with GA8's fix | None fails |
| The desk's, which drew no wrong clocks until now: about 8,000 from 409909620 | Three fail: GA4 |
| The same with all fixes: 10,000 from 905926148 | One fails, by the test's own fault: see below |
| All three seeded tests of the desk, at the end: 700 from 323610593 | None fails |
| Drawn watches of a control room: 40 from 144068345, and then 90 from 57798026 | One fails, GA7, and then none |
| Four soaks on real hosts, of 15 to 22 minutes. Two dispatchers gave 1,264 commands side by side, beside kills, pauses, lost states and 37 sags | 1,745 commands at the breakers, and none against the manual. One alarm was false: a crew had closed the breaker as `open` ended. That judge was not tried on a planted bug |

**The test's own fault.** In seed 905933317 a breaker was open by name, and a step named it too. The test's ending sent such a breaker no close, and then wanted it closed. It now sends that close after the restore, and wants the same.

**Seen, and left.**

- Each dispatcher's host carries a gateway's word by itself, so a close by name is followed by one or two more rounds. A command just then waited for 4 to 6 s.
- Only a dispatcher's host shows a stand-down in `status`. A substation has it in its gateway's log and health.

## A third test

Another model-run tester who wrote none of it had 80 minutes and two cores. Its grid had four substations, two with DNP3 and two with Modbus, each with a reserve. Two had a second gateway as the same agent. Breakers lagged by up to 8 s, stuck and refused.
The programs were built with a `time.Now` that a file shifts, so real processes had wrong clocks for the first time.

**Time.** These minutes are estimates. The other 20 went to setting up, to waiting for runs and to this page. The soaks ran side by side, and mostly unwatched.

| Feature | Reading, stories and fixes | Its own soaks | Found, and fixed |
| --- | --- | --- | --- |
| Stand down | 20 min | 48 min | [GA9](bugs/GA9-dispatchers-trip-holds-up-a-sags.md), [GA14](bugs/GA14-orders-from-clocks-that-ran-ahead-come-back.md), [GA15](bugs/GA15-desk-does-not-see-its-clock-set.md) |
| `--except` | 17 min | 48 min | GA9, [GA11](bugs/GA11-restore-except-closes-that-feeder-first.md), [GA12](bugs/GA12-six-wrong-words-on-directives.md) |
| `open`, `close` | 21 min | 48 min | GA9, [GA10](bugs/GA10-standby-says-that-a-transfer-may-go-on.md), [GA13](bugs/GA13-standby-hides-the-end-of-an-opening.md), GA14 |
| `init --run`, `orders` | 2 min | | None. Ready in 1.0 to 1.4 s, also after a kill. An order came again after `retry` and after a kill of both, and an expired one came as `missed` |

So the three testers have spent about 175 minutes on the three features. Nobody has spent a whole hour on one, unless the soaks count. The last new fault came in the last soak.

| Run | Result |
| --- | --- |
| Eight soaks, 173 minutes in all: 1,500 commands of two dispatchers, 290 faults, 90 sags, and 2,113 commands that a breaker accepted | No close against a stand-down, an opening by name, a lockout or a sag, and no trip of a spared feeder. `close` exited with 0 too soon three times: see GA10. Orders that the voters held led to GA15. Only the last soak, of 7 minutes, had all fixes |
| The same judge's other alarms | Two sags' trips came 15 and 24 s late, while their gateway or its host was paused. Three trips were of an order that was saved as its host was killed |
| That judge on a build with three planted bugs | It saw one. It was mended, saw all three, and judged every soak again |
| The gateway's seeded test of directives, after its last fix: 10,000 from 625960000 | None fails. Nor did 1,700 on earlier builds |
| The desk's, after its last fix: 10,000 from 710500000 | None fails. Nor did 12,800 on earlier builds |
| The desk's on two other builds: 500 and 2,200 | 11 fail by a first try at GA12, which refused too much. One fails by GA15 |
| The gateway's two tests of rotations and that of sags, 150 each, and the desk's shifts, 300, all from 434160000 | None fails |

It left two finds, which are now fixed: [GA17](bugs/GA17-close-is-done-before-a-repeated-trip-shows.md) and [GA18](bugs/GA18-sound-feeders-fail-after-another-resume.md).

## A second reading of those fixes

A model-run reader who wrote none of GA9 to GA15 read them, and used the benches only. GA14's fix was unsafe: see [GA16](bugs/GA16-slow-clock-voids-true-orders.md). GA13's had rounds carry an old word for good.

After the last fix, the gateway's and the desk's seeded tests of directives each passed 20 seeds from 99012513. The machine had no time for more, and a run of the gateway's whole package was cut off after 330 s with no result.
