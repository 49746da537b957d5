# QA6: a new disk called itself intact without asking anybody

State: fixed

Found by a model-run test of handovers, on real hosts.

**How it showed.** An authority had moved, and its first hosts were retired. Two voters got new disks while the third holder of a tally was down. They voted at once, and saved its id again.

**Cause.** A new disk has no boundaries, so it compared with the first term. None of those hosts was left to ask, and that passed for enough.

**Fix.** A host's word counts only for the terms that it knows to have begun. It notes which term it knew of when it made up for a loss, and starts again if a later one turns out to have begun before that loss.

**Test.** `TestNewDisksWaitForTheLastHolderThoughTheFirstTermsHostsAreGone`.

**Cost.** A voter that starts after its term began waits for two of four that were there before, even if nothing has been saved.

**Failed attempt.** With only that, the test still failed. The one intact voter knew of no tally in the term, so the two new disks took it for one that was just beginning. Only a disk that is older than its term may now think so.
