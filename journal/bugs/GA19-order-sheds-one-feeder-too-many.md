# GA19: an order shed one feeder more than it needed

State: open

Known issue (Dispatching): After restarts and a changed exemption, an order once shed one feeder too many.

Found by `TestDrawnShiftsKeepToTheDirectives` with `-seed 840008657 -stories 1`, one of 10,000 fresh seeds. The build before [GA16](GA16-slow-clock-voids-true-orders.md) fails it too.

An order for 24 MW kept three feeders off and opened two. A sixth was off as well, and its step did not name it, so 29 MW were off. The limit of 60 was kept.
That feeder's exemption had been changed, an earlier order had tripped it, and both hosts had restarted since. It is not traced further, and only that seed shows it.
