# PD2: replacing a credential on a full disk stopped the next start

State: fixed

Found by a model's reading of the code, and shown under a limit on the file's size.

**Cause.** The command failed, and left part of a line in `host.key`. A host takes a damaged line there for a lost replacement, and does not start.

**Fix.** A write that fails is taken back.

**Test.** `TestNoteThatDoesNotFitLeavesTheKeyFileAsItWas`.

**Cost.** None.
