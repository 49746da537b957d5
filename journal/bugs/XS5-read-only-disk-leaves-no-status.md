# XS5: read only disk leaves no status

State: open

Known issue (Recovering and upgrading): Read only disk leaves no status.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host starts with its whole folder on a read-only disk
- **How it shows.** It runs, but `qmesh status` there asks "is `qmesh run` running?". No local agent can reach it
- **What is right.** `status` says what is wrong
- **Cause, by reading.** `api.sock` is in the host's folder by default, and `api/listen.go` `listenUnix` must make it anew at each start
- **Tests.** None yet.
