# EL4: slots that an archive had gone past stayed stranded once their authority was retired

State: partly fixed

Known issue (other): `archive` on a host that prunes can leave a retired authority's unused slots open for good. Run it on an archiver.

Found by two of the project's own tests, which failed now and then under load.

- **How it showed.** One of four voters was in quarantine. A first `archive` went past the unused slots from before the hosts' start, and then the authority was retired. After every later run `decisions` said that those slots were "still open", and exited with 1.
- **Cause.** Only the next motion can show that such slots were empty, and it lies beyond the range that is tried again. The run looked there for pruned slots, but not for stranded ones, which the retirement made them. Mostly a run came between the pruning and the retirement.
- **Fix.** The reader looks beyond the end of any range for every slot that may be empty, by the rule that it has within a range.
- **Cost.** One more listing at each run, for each such range that stays.
- **What stays.** A host that has pruned that motion looks only 256 slots ahead. A run on an archiver has no such limit. `TestHostThatPrunesSettlesTheUnusedSlotsOfARetiredAuthority` is its expected failure.
- **Tests.** `TestArchiveSettlesTheSlotsThatItWentPastThoughTheirAuthorityHasRetiredSince`.
