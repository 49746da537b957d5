# KN19: at 3,000 hosts, single hosts still lacked proofs at the end of a run

State: open

Known issue (late): In a mesh of thousands under attack, a few hosts can learn of a quarantine much later than the promised 5 s.

Found by a model-run reading of the journal and the code, in [the full-size runs](../full-size-runs.md).

- **How it shows.** In two runs of `large-utility`, proofs spread within 2.6 and 3.6 s, but for single hosts that still lacked some at the end. It was not traced.
- **Where to look.** First see whether honest paths led to those hosts. If so, their only repair is the comparison in `audit/quarantine`, every 30 to 60 s.
- **Test.** None shows it. We played 30 hosts that are 10 times slow, with an exhauster and five cheats, and every proof spread within 213 ms. A play of thousands takes too long for a test.
