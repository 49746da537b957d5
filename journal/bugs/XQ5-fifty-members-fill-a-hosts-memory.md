# XQ5: fifty members fill a hosts memory

State: open

Known issue (Dealing with an intruder): Fifty members fill a hosts memory.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Fifty faulty hosts flood calls of 17 KiB of zeros, within their allowances, which claim to last ten minutes.
- **How it shows.** An ordinary host that has no vote grows from 30 to over 300 MiB in about 130 s. The script measures that, and sets no limit that would kill it. There is no proof.
- **What is right.** It stays within the 256 MiB of docs/sizing.md.
- **Cause, by reading.** gather/voter.go `hear` keeps each call's payload, even a malformed one, for as long as the caller says. `maxHeldCalls` bounds the number for each caller, and nothing bounds the bytes.
- **Tests.** None yet.
