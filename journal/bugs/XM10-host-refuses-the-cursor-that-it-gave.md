# XM10: host refuses the cursor that it gave

State: open

Known issue (Sending messages): Host refuses the cursor that it gave.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. 2,400 JSON agents send to one receiver in 15 sessions each, as 12,000 would in three. It follows rule 4.
- **How it shows.** After 31,302 of 36,000 messages, `Receive` refuses the host's own cursor as over 4 MiB.
- **What is right.** All messages, or a refusal at the senders past "21,504 a receiver".
- **Cause, by reading.** `Limits.ListRoom` (room/room.go) gives each pair 36 sessions whatever the cursor has, so nothing bounds the total.
- **Tests.** None yet.
