# LO9: a lost file was written again without its tallies

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** Three pruned tallies were named by no later motion. Their damaged file was moved out, and `archive` wrote and signed an empty one in its place.
- **Cause.** That of [LO10](LO10-lists-began-at-a-returning-standbys-round.md).
- **Fix.** Such slots are not settled, even if the unnamed round lies in the next file. The run asks for the second copy.
- **Test.** `TestLostFileIsNotWrittenAgainWithoutARoundThatNoLaterMotionNames`
- **Not taken.** To compare the new file with the index's digest. Two hosts may hold different certificates of one outcome, so true files would be refused.
