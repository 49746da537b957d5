# FD13: the notice of a damaged row never cleared

State: fixed

Found by a model-run test of the store, on real hosts. `status` said "a restart clears this notice" after two restarts.

**Cause.** A row that failed its checksum was hidden but stayed, and each start found it again.

**Fix.** It is reported once, to the operator and with its table to the cores (`Env.RowsLost`), and then deleted.

**Test.** `TestADamagedRowIsReportedOnceWithItsTable`.

**Cost.** None that is known.
