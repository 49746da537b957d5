# Saying how much a host saw

## Problem

The console and `qmesh status` stated things that their host could not know. Each was seen in a browser on real hosts:

- With no quorum anywhere, a phone showed only "this host is able to vote", in green.
- A host without a voter learns an outcome by asking, so every punctual round read "saved late".
- A host that restarted in an outage rebuilt it from its last 8 rounds, and gave that as its start and length. The time in which it had been down read "no rounds".
- A host whose only neighbour was revoked was "ok", since only reports of lost links started the search for unreachable hosts.
- No alert paged when every host was dead, since each rule needed a metric.

## Options

| Option | Outcome |
| --- | --- |
| Rebuild outages from the store at each start | Not built. It is 100 records for each authority before the host can vote, is still wrong for an outage of over 100 rounds, and does nothing for a host without a voter. |
| Store the list of outages | Not built. It cannot cover the time in which the host was down, which is the case in hand. |
| Mark an outage as partial unless this host and the opener were in view from the round before it to the round after | Chosen. It needs no new state: `troubledAt` already had those times. A round that turns up later shortens the quiet time that held it. |

The mark is cautious. An outage that was caused by the opener's own death is called partial too, since a dead opener and a cut-off one look alike.

"Voting has stopped" is worked out by the host and not the page, so the command and the console agree. It rests on the neighbours' reports and the openers' summaries.
A liar can raise it falsely only for its own authority, on hosts that take no part in that. Nothing but people reads it.

A summary of failed rounds used to wait for a routine instant on an overloaded host. That delayed bad news when there was most of it, and made a flood depend on load.
Summaries already have a fixed pace, ten a second for the whole mesh, so the rule went.

## A wrong guess

A byte order mark was expected to satisfy any spreadsheet. LibreOffice 7.4, run headless with no filter options, reads Latin-1 whatever the file begins with. With any filter options it read the file right.
