# XQ5: fifty members fill a hosts memory

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Fifty faulty hosts flood calls of 17 KiB of zeros, within their allowances, which claim to last ten minutes.
- **How it shows.** An ordinary host that has no vote grows from 30 to over 300 MiB in about 130 s. The script measures that, and sets no limit that would kill it. There is no proof.
- **What is right.** It stays within the 256 MiB of docs/sizing.md.
- **Cause.** gather/voter.go `hear` keeps each call's payload, even a malformed one, for as long as the caller says. `maxHeldCalls` bounds the number for each caller, and nothing bounds the bytes.
- **Fix.** A caller's held calls get 256 KiB, and 64 KiB more for each authority that it opens. The call that ends first makes room. A call is copied out of its frame, which it would otherwise keep.
- **Cost.** A copy of each call. In the case above, the host now grows from 31 to 52 MiB.
- **Tests.** `TestACallerHoldsOnlyItsShareOfAVotersMemory`.
