# LT1: the staged `prune` had a host of version 7 delete what the archive had lost

State: fixed

Found by a model-run test of the fixes, on real hosts. No release had it.

- **How it showed.** A file of the archive was damaged between two runs. The new command then exited with 0, and five saved tallies were gone.
- **Cause.** The fix of LO1 moved the command's guards into the host, and an old host has none.
- **Fix.** The command refuses a host that would begin past the oldest outcome that it holds.
- **Test.** `TestPruneRefusesAHostThatGoesByAnEarlierRun`
