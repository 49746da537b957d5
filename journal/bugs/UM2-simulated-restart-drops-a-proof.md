# UM2: a simulated restart within the process dropped a proof that a real one keeps

State: fixed

**Found by** the simulator, in seed 2200012844 of 76b96604.

**How it showed.** A host found a proof, and restarted itself 3 ms later for a damaged manifest, before the sync was over. No host had the proof any more, and the check that a readmitted neighbour gets it failed.

**Cause.** The fault was the simulator's. A real process hands its proofs from one incarnation to the next (`Recall`), whether or not they were synced. The simulated one did not.

**Fix.** It now makes the same two calls. A simulated restart still loses all other unsynced writes, and a crash still loses proofs. No check changed.

**Test.** The seed, in `TestSchedulesThatOnceFailedKeepEveryPromise`.
