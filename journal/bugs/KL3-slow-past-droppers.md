# KL3: a flow needs over 5 s to get past droppers that pass floods

State: open

Found by running the mailbox's test of rings with four seeds, where CI uses two. No fix was tried. That command is in [the list of open bugs](../../e2e/open-bugs/list.toml).
