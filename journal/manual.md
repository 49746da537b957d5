# What belongs in the manual

**The problem.** A model-made review found that 82% of the README was a list of bugs, in words that no newcomer knows. Each fix had added its condition to a page, often read aloud from the code.
At cf825e8a the users' pages had 49,600 words by `wc -w`, and the changelog 8,300.

| Option | Why, or why not |
| --- | --- |
| Trim each page | Tried in each release. It made the sentences cryptic, and the pages grew back |
| Move the prose to an appendix | The count falls, and nothing is easier to read |
| Delete all that a user need not know | Limits that checkers and integrators rely on would live only in the code |
| **Write anew what a user needs in order to act, and keep the exact limits as tables** | Chosen. The reasons were in this journal already |

The users' pages came to about 20,000 words. `spec/` has the 14,400 of the formats, and 11,000 more in tables, most of which were moved whole.
Those tables are still terse, and use the protocol's own words. The prose around them is gone.

## One meaning for each word

| Word | Now means only | The others became |
| --- | --- | --- |
| operator | someone who signs manifests | "control-room agent" at the gateway, and "what `qmesh credential` prints" |
| standby | an authority's host that is not acting | "a second gateway" |
| restore | to put load back | "recover" a host, and "put back" a backup |

The keys `mesh.operators` and `mesh.standby` keep their names, and so do the log lines and help texts that use those words. Gateways' files in use have the first key.

## Known issues

The README's table had 29 rows, and left out 11 limits of messages that the journal lists. The page now has every bug that is not fixed, and a test compares the two.
The odds are model-made estimates, from the number of faults that each needs. They are not field data.

A second test follows every link. One alert had pointed to a heading that was gone.

## The ceiling

It is 23,000 words, by `cat docs/*.md | wc -w`. That leaves out the README and `docs/dev`, and no test counts it. 90591010 had 22,997, and the fixes of version 8 brought it to 23,818. The page of known bugs alone had gained 605.
We cut repeats, and moved exact rules to `spec/`: those of disks, of `plan`'s sums, of the wait for credentials, of reports of incidents, and of converted files. The figures of older releases at 800 hosts are now only [in this journal](full-size-runs.md).
A later pass took out 340 words that another page says too, and moved two facts to `spec/`.
