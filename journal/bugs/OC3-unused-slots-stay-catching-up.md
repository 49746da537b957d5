# OC3: unused slots read `catching up` on hosts that had not pruned them

State: open

Known issue (Reading history): After many faults, an unused slot that other hosts have pruned can read `catching up`.

Seen once, by [a model-run check of the clients' record](../outside-check-7.md), in `skew` with seed 7109.

At the end, 34 s after the last fault, six hosts called 14 unused slots `archived`. The other four said that no quorum had answered. All ten gave the saved tallies.
Two of the term's seven voters had been rebuilt, and the last pruning had run during a partition and a power cut.

It is not traced, and has no test. The same seed did not show it again. Nor did five of seven voters that pruned, with or without a new term.
