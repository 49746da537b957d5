# CG6: a file's stages differed from the table's in silence

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A new table moved three stages, and the files were not deployed. Nothing paged, and a sag shed the wrong feeder.
- **Cause.** The gateway compared only its equipment with the table.
- **Fix.** It also compares the amounts that open each breaker. A stage that is taken out of the table looks like a row that the operator wrote, and is no difference.
- **Tests.** `TestFileDiffersIfItsStageIsNotTheTables`.
