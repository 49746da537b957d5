# KL1: where a step takes over 0.3 s, owed rounds are late

State: open

Found by drawn scenarios. `attacks-on-thin-links` showed it again in `.ci/check-drawn`, in each build that we tried from 90f1ea8 to 0230bfc.

**Cause, in that run.** Steps take 450 ms on its 2 Mbit/s chains. The last call of one round is lost at a relay, most likely as the exhauster breaks a link, with 815 ms left.
The list leaves after half of that, and floods need 620 ms. With 64 seeds the scenario breaks a promise twice at f74d572, and five times just after the fix of FR2, counting its own seed.

**Tried.** Each was played with 32 seeds of that and two unsolved scenarios.

| Rule | Rounds saved | Owed and missed | Its own seed |
| --- | --: | --: | --- |
| As it is | 1,242 | 11 | fails |
| A step gets its usual time, up to 2/3 of what is left | 1,239 | 9 | fails |
| The same, up to 7/8 | 1,240 | 7 | fails |
| A last step with no time for a timeout floods at once | 1,224 | 9 | passes |

The last passes that one seed, and saves fewer rounds, since its floods fill the links. None was kept. Faster links or a longer deadline cure it.
