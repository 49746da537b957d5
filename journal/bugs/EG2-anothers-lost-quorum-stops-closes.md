# EG2: another authority's lost quorum stopped restores and rotations

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **How it showed.** A gateway had only north's feeders, and voted in south too. With south's quorum lost, it closed nothing and paged.
- **Cause, fix and test.** Those of [EG1](EG1-anothers-control-room-closes.md). A close waits for the word of each authority that the gateway obeys.
