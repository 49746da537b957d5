# EN2: a file of version 5 lost its messages with the page of its epoch

State: fixed

Found by a model-run test of [FD5's fix](FD5-bad-sector-bars-the-store.md), on real hosts.

**How it showed.** That page was zeroed in a store that version 5 had written last. This build's first start then lost all 40 queued messages.

**Cause.** Version 5 does not repeat the epoch in the census, so nothing showed that the log follows from the file.

**Fix.** The file is also taken if its older root is of the checkpoint just before the log's, and the log has not been written since the file was set aside.
That needs the older root's own pages, which a checkpoint that gives space back has erased. Such a file cannot be told from an old backup, and its loss is reported.

**Test.** `TestTheEpochOfAFileOfVersion5CostsNoMessage`.
