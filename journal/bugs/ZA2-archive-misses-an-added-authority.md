# ZA2: `archive` exited with 0 and left out an authority that was added while it ran

State: fixed

Found by a model-run check of the clients' record, on real hosts. Version 7 has it too.

- **How it showed.** A manifest added an authority 0.5 s into a run. The run exited with 0, and `verify` said that the folder lacked that authority. The next run mended it.
- **Cause.** The run listed the authorities once, and its index carried the newer manifest.
- **Fix.** It compares that manifest with the first, names each added authority, and exits with 1.
- **Test.** `TestArchiveIsNotUpToDateIfAnAuthorityWasAddedWhileItRan`.
- **Cost.** One more check of the manifests in each run.
