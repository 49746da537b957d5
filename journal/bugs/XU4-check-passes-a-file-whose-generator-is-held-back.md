# XU4: check passes a file whose generator is held back

State: open

Known issue (Recovering and upgrading): Check passes a file whose generator is held back.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A file of version 4 closes a generator in a sag, and also has a row that opens it. `check`, `convert`, upgrade, sag
- **How it shows.** `check` exits 0, and nothing asks for `reserve`. **A sag connects 0 of 6 generators,** where version 4 connected 6. GV1 knows only files that `check` refuses
- **What is right.** `check` exits 1, as it does without the opening row
- **Cause, by reading.** `gateway/declare.go` `doubtRestores` asks for `reserve` only if `o.raise == nil`
- **Tests.** None yet.
