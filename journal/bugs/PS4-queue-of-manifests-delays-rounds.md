# PS4: after restarts, a queue of manifests keeps rounds away for over 6 s

State: open

Found by the simulator, in 5 of about 47,000 schedules. It was not tried on real hosts.

**How it showed.** Two to four terms waited, and voters had restarted since their manifests came. 6 s after the last fault the opener was refused, or its round failed: "the electorate is handing over". No answer was wrong.

**Cause.** Each term in the queue takes a slot, since its voters first copy the ids of the one before ([FH11](FH11-id-saved-again-while-copying.md)). An attempt that came too soon after a restart is repeated only after 4 s.
Restarted voters sit out the terms in between. In one schedule two of four voters had lost their disks and a third was cut off, and that handover had not ended when the run did.

**Not tried.** A fix.
