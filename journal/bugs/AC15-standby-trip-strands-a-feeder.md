# AC15: standby trip strands a feeder

State: open

Known issue (Dispatching): Standby trip strands a feeder.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A feeder's first gateway has just died. An order names it, and the first gateway returns
- **How it shows.** The second gateway trips it, and no restore closes it
- **What is right.** Arguable: replaced, as `unfit` does once the first is known to be silent
- **Cause, by reading.** A `mesh.standby` gateway trips for a step, but cannot close or hand over its permit
- **Tests.** None yet.
