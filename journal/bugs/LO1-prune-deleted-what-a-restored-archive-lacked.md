# LO1: `prune` deleted what a restored archive lacked

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** The first host to run `prune` waited, and so held the last copies. The archive was put back from a copy that was one run older. That host's next run deleted five tallies that the archive lacked, and exited with 0.
- **Cause.** The host compared only what no earlier run had shown it, and deleted all that any had.
- **Fix.** Each run begins at the host's oldest outcome, and releases no more than it has itself shown. An archive that ends earlier than it did gives status 1. The special case for lost files is gone.
- **Test.** `TestPruneKeepsWhatAnArchiveFromAnOlderCopyLacks`
- **Cost.** A host that had to wait compares those outcomes twice. The files were read twice already.
