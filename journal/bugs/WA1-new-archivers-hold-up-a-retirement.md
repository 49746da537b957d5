# WA1: a retired authority's last hosts cannot be retired once both archivers have had new disks

State: fixed

Found by a model-run check of clients' records, on real hosts. Two of five voters had been retired, and both archivers had refilled and held every tally. `publish` refused to retire two more. Nothing is lost.

**Cause,** from reading. An archiver with a new disk passes an unused slot only on a quorum's word, and this authority will never have one again. So it never says that it holds all.

**Fix.** An archiver also vouches if it has refilled, and has made up for its lost disk since the retired authority's last round. For that it has compared with all the hosts that are left.

**Test.** `TestRetiredAuthoritysLastHostsMayGoAfterBothArchiversHaveHadNewDisks`.
