# KH11: three failures that were each seen once

State: open

Known issue (Voting): A gateway has died of a signal, an authority has saved nothing for 8 s, and `publish` has needed two tries. Each was seen once, so keep the logs.

Found by earlier runs of CI and of the lab. A gateway's process died of a signal in a test, `pruning_frees_a_full_disk` failed, and an authority saved nothing for 8 s. No log of any was kept.

**Tried.** The reserve could be lost to any eight deletions ([FD10](FD10-deletions-spend-the-reserve.md)), after which pruning freed nothing. That fits the second, and the races of `pruning_helps_though_others_took_the_reserve`, but nothing proves it.
Since that fix, each of the two has passed 5 runs of 5 on a busy machine. The other two have not come again, and there is nothing to trace them from. The harness prints a failed process's signal and its last output.

In a [later check](../outside-check-5.md), a paused gateway died of SIGHUP. Its sender is not known.
Twice there, `publish` refused a sound rotation for want of answers, just after one of the rotated hosts had died. The one that was tried again went through. [CU2](CU2-publish-asks-through-a-dead-relay.md) fits that, and is fixed.

None of the three has been reproduced, so no test shows them.
