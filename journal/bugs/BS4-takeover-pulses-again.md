# BS4: a takeover pulsed a toggling coil again

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The contact stuck at closed, as in [BG7](BG7-stuck-contact-pumps-a-toggle.md). A second gateway took over, and its pulse closed the breaker with the lockout set.
- **Cause.** A gateway knew only of its own pulses, and a lockout barred only what was meant to close.
- **First fix.** A shed that is in force at a takeover, or at a start after a crash, counts as pulsed. A lockout that is set bars every pulse of such a coil.
- **Cost.** Such a gateway pages, and does not shed that breaker until its contact has moved.
- **What that left.** A gateway with a new disk finds the contact closed, and an expired shed in the history. The breaker is closed, since it was restored or never tripped. Or it is open behind a stuck contact.
  The first must be pulsed in the next sag, and the second not.
- **Fix.** Such a coil [gets no command](../guards.md). `check` refuses it, and the gateway sheds its other breakers and pages. The site needs two commands.
- **Tests.** `TestCoilThatTripsAndClosesIsLeftAloneAndTheRestIsShed`.
