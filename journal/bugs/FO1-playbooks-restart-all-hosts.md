# FO1: the playbooks restarted all hosts at once, and exited 0

State: fixed

Found by a model-run test of the package and the playbooks, on machines with a real systemd. It took an API under TLS, or an earlier upgrade by hand.

**Cause.** A host that gave no status passed for stopped, and `qmesh status --dir` gave none under TLS, since it checked the certificate against `0.0.0.0`. The build was compared with the last copy of the package, not with what was installed.

**Fix.** A host is stopped only if systemd or its pid file says so. The role compares the package's version and program with what is installed, and that with the running process. The play that serves all hosts at once refuses to restart any. Commands take the server's name from the folder's certificate.

**Tests.** `.ci/check-fleet`, `TestCommandsReachAHostWhoseCertificateDoesNotNameTheAddressThatItListensOn`. The comparison of packages is tried only by `packaging/rehearse` and the case that found it, since CI's fleet uses a binary.

**Cost.** A host whose state cannot be told is not restarted.
