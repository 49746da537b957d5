# FQ6: `qmesh credential`, run as root, locked a host out of its old key

State: fixed

**Found** by a model-run test of access. Two of four hosts could not sign their old term's stop, and rounds ended.

**Cause.** To learn whose folder it was, the command carried out a waiting rotation, and wrote the old key as root.

**Fix.** It only reads. Both keys have the same credentials.

**Test.** `TestPrintingACredentialLeavesARotationToTheHost`.

**Cost.** None that is known.
