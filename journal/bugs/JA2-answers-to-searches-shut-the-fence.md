# JA2: answers to a liar's searches shut their host's floods out of other regions

State: fixed

Found by a model-run reading of the fence, before any release had it.

- **Steps.** In a mesh of 256 hosts or more, colluders keep searching for one host. It floods its answers, within their own allowance.
- **How it shows.** The fence counted those answers with the host's own floods. Beyond its home, 34 of a voter's 45 floods were dropped, and 5 of an opener's. So liars could keep a closer's calls, or a host's searches, from the only honest path.
- **Fix.** Answers have a gate of their own, as they have an allowance of their own.
- **Left.** Abroad, that gate passes 512 bytes a second, and the host answers up to 8 KiB. So such colluders can still thin out the flooded answers to a far asker, who needs them only if the search's own trail fails. This was not run. It is listed as [KN15](KN15-resting-spur-is-checked-late.md).
- **Test.** `TestAnswersToSearchesShutNoneOfTheirHostsOwnFloodsOut` fails without the fix.
