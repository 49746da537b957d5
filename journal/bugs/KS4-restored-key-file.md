# KS4: restoring a copy of the key file revived a credential that was replaced

State: partly fixed

**Found** in the manual's own table of restores, and shown on real hosts by a model-run test of access.

**Cause.** Replacements were recorded only in the key file.

**Fix.** The store keeps a copy, which is synced before `--replace` ends. The host goes by both, the store's first, and appends to the key file what that lacks.

**What stays.** If the key file is old and `data/` is lost or as old, the folder is byte for byte one in which the replacement never happened. Nothing on the host can tell, and replacements are never sent to other hosts.
Neighbours could keep a copy, if the host took no credential before it had heard from them. That was not tried.
The same holds for one that was made on a stopped host and undone before its next start.

**Test.** `TestRestoredKeyFileRevivesNoCredential`.
