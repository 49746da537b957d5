# Replies that are held just under the timeout

**Problem.** In `late-replies` four central relays hold each reply for 450 ms. On idle cores 5 of 51 owed rounds were saved about 0.25 s late.

**How we knew.** `--trace` gave the slowest rounds 1.5 s of holding and no timeout at all. The tree brought its quorum in the end, so it counted as sound, and each step paid the hold.
The last step's list was then put off by the opener's overload, which read its full 0.5 s on cores that were idle for a quarter of the time. Timers ring late in any burst of work.

**Choice.**

| Rule | Why |
| --- | --- |
| Overload puts a list off only if the processors have been full since the round opened, or slots are being left out | An attack's lateness is no overload |
| If a first step's round trip has doubled, to over a fifth of the deadline, the next step takes floods too | Only a comparison can show a hold |
| A route that trails a flood is judged by the flood's own trip | By its age, a list after 0.6 s excused a hold of 0.3 s more |

Simulated, with links of 10 ms, the slowest round took 1.7 s at a hold of 450 ms, and missed at 600 and 800. With the rules none takes over 1.6 s. They were not timed apart.
On 4 real cores `late-replies` then kept every promise, and the opener that we followed had a tree round the holders after two rounds.

**What failed.** At first any slow step made all the rest take floods. In `attacks-on-thin-links` a last step then took 1 s and not 0.45, and an owed round was missed.

**A wrong guess: that an opener's idle time shows the mesh's.** With 800 hosts on 128 cores, the fullest machines throttled the rest, which stayed a fifth idle. They took slowness for an attack, flooded, cut nothing, and saved 0 of 1,000 rounds.
`play` at a slowdown of 40 shows it too: 108 rounds were saved before these rules, and 57 to 67 with them. We had not run that long test.
So for three periods after rounds have taken over half their deadline on a half-busy host, it lists and floods as if it were full. And the budget takes 78% for full once nearly all rounds miss; at 75% a slow disk cut the share.
Both together gave about 100 again. The price is `late-replies`, whose hosts are three quarters busy: on a busy machine it then missed 13 owed rounds, and 6 slots were left out.

**Cost.** A round whose quorum needs the holders' replies is not owed, and may now fail beside the floods. Three tests that modelled an overloaded caller by late timers alone now fill its processors too.

**Not cured.** `overload-attack` missed 6 owed rounds without these rules, and 5 to 10 with them, on 4 cores of a machine whose other cores were full. Its six rounds cost 1 s of CPU each while they flood.

**The drawn scenarios lie near the edge.** Of four builds on the way, two failed some of `.ci/check-drawn`: one for the cause above and two scenarios' messages, and one by a handover that took 2.2 s. Only the first was traced.

## A falsifier that exhausts its own links

With `exhaust` and then `falsify-log` on two hubs of `grid30`, at 1 Mbit/s, proofs took 1.9 to 10.6 s over six seeds, and once 17 s. Nearly every challenge went unanswered.
The attacker's answers wait in its own queue, behind its own requests for logs. Without those requests, and with all else unchanged, proofs took 0.8 to 4.2 s.

A falsified log shows only in an answer, so this is a refused audit, which no honest host can cure or prove. The lab still calls it `guilty_missed`, since an excuse would hide real misses.
