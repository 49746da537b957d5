# Four late fixes, read and tested

A model that had written none of them read each fix, and tried it in the simulator. None lost data, gave a wrong answer or grew without bound. One older fault showed, [HC1](bugs/HC1-hidden-claims-spoil-a-retry.md).

| Fix | Test | Result |
| --- | --- | --- |
| A named slot opens after a hidden claim has spoiled the last | A rogue hides a claim on every slot. 2 to 4 openers, deadlines of a half to two periods, and mostly a second proposer: 88 mixes, with the fix and without | With a deadline of one period, no motion needed over two rounds. With two periods and two proposers, HC1 |
| Pages of eight open rounds ([JS1](bugs/JS1-voting-never-resumes-after-a-split.md)) | The opener and a neighbour are cut off for 23 to 50 slots, and die just after the healing. Later they return. Eight seeds | Every host got every outcome, 1 to 20 s after the return. With whole pages, 1 to 19 s. Two seeds took 5 and 12 s longer with eight |
| Late ballots ([LB1](bugs/LB1-late-ballots-make-no-proof.md)) | 64 pairs of delays up to 3.8 s. And 16 cases with a false signature, or a ballot of another incarnation | Each pair made a proof, and none of the 16 did. The opener keeps four ballots of a host at most |
| No gap before an undated message ([MU1](bugs/MU1-gap-is-written-before-an-undated-message.md)) | Brief and lasting messages on a link of up to 3.5 s, with restarts of both hosts. 3,000 seeds | No lasting message was lost or held up. Without the fix, 76 of the first 1,500 seeds failed |

`TestRestartsOnASlowLinkLoseNoLastingMessageAmongBriefOnes` keeps 100 of those seeds, of which five fail without the fix.

**A wrong guess.** MU1's rule goes by the order of arrival, so a copy that fills a missing message's place might be passed by a later one. That needs an undated copy. All 65 that we counted were dated, probably by the round trip that asked for them.
