# AC10: dead gateways report outranks its standbys

State: open

Known issue (Dispatching): Dead gateways report outranks its standbys.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A shed feeder's first gateway dies, and somebody closes it. Its second gateway runs
- **How it shows.** `feeders` says off, exit 0. It is replaced after 27 to 30 s
- **What is right.** About 3 s
- **Cause, by reading.** desk/reports.go `sight` takes the first gateway's old report over the second's newer
- **Tests.** None yet.
