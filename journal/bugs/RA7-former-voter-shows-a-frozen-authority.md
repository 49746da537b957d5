# RA7: after a move, a former voter said that voting had stopped

State: fixed

Found by a model-run check of clients' records, on real hosts. Its latest result was the old term's too. And while a handover waited for absent voters, each host said that voting had stopped, though the old term saved every round.

**Cause.** A host that had once taken an authority up went by its own store for good, and dropped the opener's summaries. `status` counted the newest electorate, whichever was in force.

**Fix.** A host goes by its own store only while it votes or opens in the term in force. Too few new voters are a concern, and no stop, while the old term's last round since the manifest is saved.

**Tests.** `TestFormerVoterGoesOnSeeingTheRoundsOfAnAuthorityThatHasMoved`, `TestStatusCallsNoAuthorityStoppedThatVotesOnWhileItsHandoverWaits`.

**Cost.** Such a wait pages after two minutes, as any does, and no longer at once.
