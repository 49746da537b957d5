# What grows with the mesh

`go test ./internal/testkit/sim -bench Growth -benchtime 5x`, at 55d9f0d. All hosts start at once. From 20 s on, one authority runs
five rounds with 300 voters spread over the grid. Links take 2 ms, signatures are stand-ins, and there are no messages, so this
shows bytes, memory and hops, and says nothing of CPU.

| Hosts | Heap a host | Link bytes a host, first 20 s | Link bytes a host, each 2 s after | Manifest | Opening to tally |
| --: | --: | --: | --: | --: | --: |
| 300 | 589 KiB | 114 KiB | 38.1 kB | 68 KiB | 151 ms |
| 800 | 616 KiB | 157 KiB | 16.8 kB | 178 KiB | 114 ms |
| 1,951 | 1,030 KiB | 308 KiB | 10.5 kB | 432 KiB | 150 ms |
| 8,387 | 4,161 KiB | 1,737 KiB | 9.2 kB | 1,862 KiB | 318 ms |

Every round was saved. The largest run took about 11 minutes and 63 GB in one process.

- **Incarnations.** Each host holds every host's announcement, about 390 bytes. At 1,951 hosts that is three quarters of the heap,
  and a start of all hosts at once sends each announcement over every link. Both are linear for a host, and so quadratic for the simulator, whose limit this is.
- **The manifest** is about 230 bytes a host with one seat. The simulated hosts share one copy; a real host holds its own.
- **Copies of the graph**, which witnesses make to find a way around a host, are 8% of the heap at 1,951 hosts.
- **Bytes in the steady state do not grow.** They fall towards a floor, as the same voters' traffic is spread over more hosts.
- **Time to a tally** follows the grid's shape more than its size up to 1,951 hosts, and doubles at 8,387.
