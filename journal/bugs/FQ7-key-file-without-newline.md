# FQ7: `credential --replace` spoilt a key file that had no last newline

State: fixed

**Found** by a model-run test of the store, with a key that had passed through a shell's `$(...)`. The old credential worked on, and the host no longer started.

**Cause.** The new line was appended straight after the end of the key.

**Fix.** Whatever is appended to a key file begins on a new line, also at a rotation.

**Test.** `TestReplacementsKeepAKeyFileThatHasLostItsLastNewline`.

**Cost.** None that is known.
