# LG3: a lowering that waited for a hung disk stopped a level's sheds

State: fixed

Found by a model-run test of the connectors, on real hosts.

- **How it showed.** The control room lowered the level while the disk hung. Two later sheds were never written. It paged.
- **Cause.** An attempt that had begun was never given up, and a close begins before it waits for the disk.
- **Fix.** A close of which no packet has left is given up when it expires, or when a shed is due.
- **Test.** `TestLoweringThatWaitsForAHungDiskHoldsUpNoShed`
