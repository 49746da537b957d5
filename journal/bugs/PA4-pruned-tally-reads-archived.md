# PA4: a pruned tally read `archived`, though an archiver had said that it held it

State: fixed

Found once by the outside check, with large bodies and several hosts cut off. That run was not traced. A reading of the code gave a cause that fits it, and the test shows that one.

**Cause.** A read that ran out of tries for an archiver's page called the slot `archived`, so nothing told the caller to try again.

**Fix.** It reads `catching up`.

**Test.** `TestPrunedTallyWhosePageIsLostDoesNotReadArchived`.

**Cost.** A lying archiver can make pruned slots without an outcome read `catching up`.
