# WA1: a retired authority's last hosts cannot be retired once both archivers have had new disks

State: open

Found by a model-run check of clients' records, on real hosts. Two of five voters had been retired, and both archivers had refilled and held every tally. `publish` refused to retire two more. Nothing is lost.

**Cause,** from reading. An archiver with a new disk passes an unused slot only on a quorum's word, and this authority will never have one again. So it never says that it holds all.

**Fix.** None was tried. The archiver could go by all the hosts that are left, as [TA6](TA6-third-host-cannot-be-retired.md)'s check does.

**Test.** `TestRetiredAuthoritysLastHostsMayGoAfterBothArchiversHaveHadNewDisks` is the expected failure.
