# IS5: `status` counted a part of the overdue rounds

State: fixed

Found by a model-run test at the limits: 149 of 501.

It counted the slots in memory. It now adds those on disk, from [IS1](IS1-polling-in-an-outage-stops-voting.md)'s index, at no cost. `TestStatusCountsAllOverdueRounds` shows it.
