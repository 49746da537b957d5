# XU5: converted set point runs the wrong way

State: open

Known issue (Recovering and upgrading): Converted set point runs the wrong way.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A load limit is 100 at rest, and 70 in a sag. One gateway only obeys, with `otherwise = 100`. `check`, `convert`, upgrade, sag
- **How it shows.** `check` exits 0. `convert` lists nothing, and writes `sheds = "up"`. **That site no longer sheds,** and pages only then
- **What is right.** It asks, or writes `"down"`
- **Cause, by reading.** `gateway/convert_direction.go` `shedsBy` says "up" of every amount with no `propose` table, though `otherwise` is the top step
- **Tests.** None yet.
