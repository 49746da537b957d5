# XS5: read only disk leaves no status

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host starts with its whole folder on a read-only disk
- **How it shows.** It runs, but `qmesh status` there asks "is `qmesh run` running?". No local agent can reach it
- **What is right.** `status` says what is wrong
- **Cause.** `api.sock` is in the host's folder by default, and `api/listen.go` `listenUnix` must make it anew at each start
- **Fix.** If the socket's file cannot be made for that reason, the host serves its API on an abstract socket that is named after the folder. The commands and the Go library try it when the file fails, and use it only if root or the folder's owner serves it.
- **Cost.** The folder's mode does not guard that socket, so credentials alone do. Other clients need a port, or must be given the abstract name.
- **Tests.** `TestASocketWithNoFileIsReachedByItsSpare`. That covers only the caller, so `TestHostThatCannotMakeItsSocketServesItsAgentsAllTheSame` was added for the host. Each fails without its half.
