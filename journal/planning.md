# What `plan` and `draft` may claim

**Tolerance counts relays.** `plan` said that a pilot's authorities tolerated 3 and 7 hosts, which was f of their electorates. Stopping two relays stopped both.
The fewest hosts that stop an authority is a vertex separator problem, and hard in general. Two facts make it quick here. Stopping all the
authority's own hosts always works, so the answer is at most 8, and usually at most 3. And the last host of a set can be found for all candidates in one
depth-first search, which adds up the votes behind each cut vertex. The others are drawn from one connected set that can decide, since any stopping set must hit it.
With 800 hosts and 41 authorities, the whole of `plan` took 0.16 s and was exact. A minimum cut by flow was the other option. It separates two
given hosts, and not a share of the votes, so it gives only a bound. When the search runs out of steps, `plan` gives both bounds. A test compares it with trying every set.

**An unknown column.** `Period (s)` and `winning_share` were passed over, which left a period that can never be changed. More synonyms only move the
edge. Refusing every unknown column would refuse real inventories, which have feeders and owners. So the cells decide: a column with one quantity for each
authority is what a setting looks like, and is refused. Any other is named and passed over. Running spreadsheet variants of a sample found that the
first version read `(ms)` as minutes, because it took the "s" for a plural. A test with hosts named a and b found that
their link was taken for a repeat of the header.

**Labels.** Graph files name hosts by label, since that is what their author sees. Networks that were set up by ids must keep working,
so the ids stay where the inventory fits only them. Scenarios keep the ids.

**Sizing** is in [sizing](sizing.md).
