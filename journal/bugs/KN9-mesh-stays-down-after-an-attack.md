# KN9: the mesh stays down after an attack on slow hosts has ended

State: open

Known issue (stops): After relays have attacked a mesh of very slow hosts, most rounds can go on failing although the attack has ended.

Found by a model-run reading of the journal and the code, in [peaks](../peaks.md#not-mended-an-attack-that-the-hosts-cannot-carry).

- **How it shows.** 300 played hosts were nine times slow, and ten droppers attacked for 12 s. The mesh was still short of time 16 s later, and saved 32 of 240 rounds. With hosts 2.5 times slow it does not collapse.
- **Where to look.** `closing.go` and `backlog.go` in `vote/round`. The closers' lists keep one hub full, so no closer hears a quorum. Untried: one closer for each authority, which backs off after each list that brought no quorum.
- **Test.** None yet.
