# RB4: a proposal with one row that sheds closed a breaker that an operator had tripped

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** The breaker had a trip coil and a close coil, with no `confirm` point. A transfer opened another feeder, and closed this one with no alarm.

**Cause.** Beside a row that sheds, only rows on the same equipment were held back.

**Fix.** One rule judges each row that closes. It is held back if it is linked to the shed's equipment, or if it is of another option and nothing shows it to be other equipment.

**Test.** `TestNoProposalClosesAnOperatorsShedByAnotherCoil`. Permits have replaced the guessed links between coils.

**Cost.** Such a row for other equipment is held back too, and pages.
