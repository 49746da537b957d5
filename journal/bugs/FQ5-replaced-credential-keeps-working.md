# FQ5: a replaced credential kept working if the command could not dial its host

State: fixed

**Found** by a model-run test of access, with the API on all interfaces under TLS, and with a setting that had been edited for the next start. In the second case the command exited 0.

**Cause.** The host read the key file only when it was shown an unknown credential. The command showed it one through the API, and took a refused connection for a stopped host.

**Fix.** The host reads the file every second. It shows which replacements it goes by with a lock on one byte of its folder (`credential/use.go`), and the command waits until no process shows others.
That needs no address, certificate or writable disk, and a dead host holds no lock. After 20 s the command fails, and says why.

**Cost.** One read of a small file a second, and `--replace` takes up to a second.

**Tests.** `TestReplacedCredentialHasEndedEvenIfTheCommandCannotDialItsHost` and `TestReplacementIsNotConfirmedWhileAHostGoesByAnotherBook`.
