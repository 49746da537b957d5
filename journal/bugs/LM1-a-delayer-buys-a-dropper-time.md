# LM1: a relay that delayed messages bought a dropper time

State: fixed

Found by a model-run second reading of version 7's changes to messages. No release had it. Nothing was lost.

**How it showed.** One relay delays a flow, which moves to a second. That one then drops it, and a third path is sound. With an expiry of 30 s, a message took up to 7.5 s, where 5 are promised.

**Cause.** [A way waits for the queue that the channel's other ways have shown](../mail-thin-lines.md#at-full-size): half as long again as their round trip. A relay can make that as long as it likes, up to the channel's patience of 5 s.

**Fix.** It is believed up to 2 s. That changes nothing for an expiry of 8 s or less, which the rule was measured with.

| 480 simulated timings, with delays of 0.5 to 2.4 s | Over 5 s | Slowest, s |
| --- | --: | --: |
| Without the rule | 0 | 2.9 |
| With it | 85 | 7.5 |
| Believed up to 2 s | 0 | 4.3 |

**Test.** `TestRelayThatDelaysHoldsNoMessageAtADropperForFiveSeconds`.

**Cost.** None beyond the noise. Nine plays of [30 hosts on full thin links](../links-checked.md#messages), with an expiry of 30 s, missed 2,836 owed messages, against 2,630. Five seeds were worse, and four better.
A wait that may go on while the other way is heard missed 2,716, and delivered less.
