# KL5: owed rounds are missed under attack at 800 hosts

State: open

Found by runs of the lab on 40 machines, in which 1 to 70 of about 600 owed rounds were missed, most when a busy junction's machine was slow: see [performance](../../docs/performance.md#under-attack).

No fix was tried, and it has no expected failure, since a run needs 320 cores.
