# KH8: a loop among the store's pages could end the process at every start

State: fixed

Found by a model's reading of the journal. A start checked a sample of 2,048 pages a level, and bbolt follows a loop until memory runs out.

**Fix.** The store's own reader ([FD2](FD2-passing-read-error-discards-the-store.md)) checks each page against its parent's keys, and a checkpoint walks every path before bbolt does. The sample is gone.

**Test.** `TestALoopOfPagesThatAStartDoesNotReachIsFollowedByNoReadOrWrite`.

**Cost.** See FD2.
