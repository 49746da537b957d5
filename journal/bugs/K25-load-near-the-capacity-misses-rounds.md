# K25: a load near the capacity misses rounds

State: open

Known issue (Voting): A load that only just fits saves fewer rounds than there is room for.

Found by a model-run review of version 5's manual, journal and tests.

Eight authorities were played on 30 hosts for 16 s. Hosts 24 times slower than the reference core saved all 64 rounds. At 33 times they missed 3 in the warm-up, and then left out 11 slots and saved 53.
Only the processors' speed differs, so those misses are a lack of CPU. The budget [cuts nothing until most rounds miss](../late-openings.md), and the first misses are its price. The real sweeps that limped were not run again.
`TestSlowHostsSaveWhatFastOnesDo` has this as an expected failure, and its control.
