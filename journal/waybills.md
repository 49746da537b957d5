# How can a junction check only some bundles, and stay safe?

**Waybills are deleted.** They let one host [stall a junction](bugs/XQ7-parcels-stall-a-junction.md), and two [spread forgeries](bugs/K18-colluding-junctions-forge-bundles.md). Only the check of old proofs still reads them. The code is in commit e7738002.

**Problem.** Under attack each junction checked every voter's bundles, about 9,000 signatures a period at 800 hosts. That was a quarter of a [slow hub's](hub-time.md) two cores, on its loop.
The prototype gains 150 ms a round by checking one in 16. As it stands that is unsafe: a forgery spreads, and can shut out the true bundle.

## Options

| Option | Result |
| --- | --- |
| Check a sample, and trace a forgery back by the frames' signatures | Not built. Votes now leave ahead of their frames' signatures, and a lone forger could force full checks on the whole mesh |
| **Waybills.** A junction signs one list for each batch. The next takes a bundle on trust if the two junctions before it have both listed it, and checks a secret sample | Chosen. A hub checks 1,700 bundles and 950 waybills a period, and trusts 7,700 bundles |
| Fewer junctions, without the standbys' hosts | No gain on the simulator, at 800 hosts |
| A gap of 60 ms between a voter's bundles, on the simulator; 120, 200 or 240 on real hosts | No difference beyond the machines' noise. We took 160 |

A lone forger is stopped and convicted by the next junction, as before. A bundle on trust counts neither as seen nor against the allowance of checked ones, so it displaces nothing. The caller checks all that it takes.

**The price.** A junction and a colluder on one of its chains can pass forgeries off with no proof. The junctions that meet one check everything for a minute, so such a pair can restore the old cost around it, for as long as it likes.
A second reader, a model that had written none of this, found no way to change an answer or frame an honest host. It found that the colluder need not be a junction, as we had thought.

## Beside the loop

Sorting a batch takes 5 ms on a slow hub, and calls waited behind it. It is now a job, which sees only a copy of what it needs. That is 17% of a hub's time, moved to its second core.

Waybills, this job and unsigned votes were first run together at full size, so **none has a time of its own.** A flooded step then took 630 to 730 ms with waybills alone on the loop, and 500 to 690 with the job and cheaper ticks for messages.
[The next steps](slow-hosts-at-full-size.md) were measured one by one.
