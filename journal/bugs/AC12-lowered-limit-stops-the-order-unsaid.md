# AC12: lowered limit stops the order unsaid

State: open

Known issue (Dispatching): Lowered limit stops the order unsaid.

Found by a model-run test of version 5, on real hosts.

- **Steps.** 12 MW rotate. A manifest lowers all limits to 10
- **How it shows.** No rotation in 60 s, and `feeders` exits 0
- **What is right.** It goes on, or says so
- **Cause, by reading.** desk/view.go `concerns`, as XD24
- **Tests.** None yet.
