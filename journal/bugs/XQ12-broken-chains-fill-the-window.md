# XQ12: a confined host filled its neighbour's window of spans

State: fixed

A lead of a model-run test of version 5, shown on simulated hosts.

- **How it shows.** A confined host breaks its chain in each frame. Its neighbour took all 2,000 that came in 2 s. Audits keep a span for each for two minutes, and compare each with all the others on the loop.
- **Cause.** A frame was charged for its blocks, but one that follows no earlier frame begins a span, which otherwise takes 64.
- **Fix.** Such a frame costs as much as 64 blocks, so at most 78 a second are read. That holds for the first frame of a connection too.
- **Cost.** A new connection spends 13 ms of its link's burst of 1 s.
- **Test.** `TestAConfinedHostThatBreaksItsChainInEachFrameIsReadSlowly`.
