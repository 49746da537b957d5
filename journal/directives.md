# Directives: what outlasts an order

**Problem.** A dispatcher had no brake. An order without rotation still made up for a closed feeder, another host took over from a dead one, and gateways restored after a sag whatever was typed.
A brake must outlast lost disks, and every order so far expires within minutes. The options below were reasoned about, and only the chosen ones built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where it is kept | In each step: steps stop in a stand-down, an order lapses, and two hosts' steps cross | A motion of its own. Each reader keeps, for each thing, the newest slot that sets it and the newest that ends it, so the sequence of reading does not matter |
| A gateway with no state | Only the voters' hold: another authority's voters know nothing of it. Only the history: it may be pruned, or take long | Both, and a recap by a dispatcher's host, which only adds and which voters check |
| Renewing it | Every hour: silence would then mean "resumed" | Never. Silence means "unsure" |
| Where it acts | A switch in the writer | The lock that `mayClose` and `mayTrip` already ask before each packet |
| Gateways' restore after a resume | Let it go: the resume would then close breakers seconds later | A shed from before the resume waits for a person, as after a lockout |
| A new order in a stand-down | Refuse it | Its first step is a trip by hand, and no other follows |
| A spared feeder | A list in the order, which the next inherits: a host with a new disk, or an order that crosses, would drop it | A directive ahead of the order, which costs that order one round |
| A spared feeder that is off | Wait for another to take its place | It stops counting. So another is opened if there is one, and it comes back in any case |
| What ends an opening by name | The directive to close: one that is barred would free the limit, and let a reserve close | Its gateway's signed word that the breaker reads closed, as for a step's trip. So SCADA's close ends it too, and one that never took ends by itself |
| Closing by name | Only the question `close AGENT/BREAKER`: voters would need the table to know what it ends | A directive. That question still works, but not on a breaker that `open` holds |
| Two resumes | The second names the first: a gateway would take one dispatcher's word | Each reader pairs them itself |

**Costs.** After the upgrade, and after a lost state, every gateway reads the unpruned history once. A close lists the slots that have passed unread before its order, which is none unless the order is about one breaker.

**Limits.** A dispatcher's first appointment in a mesh with pruned history may leave all unsure, until a person resumes. If a giver is revoked, its stand-down takes two other dispatchers. A gateway of version 6 neither votes on a directive nor obeys one, and is named as not confirmed.

**Found on the way.** A reading of the first build found two faults. Under slow clocks an old resume seemed to come in its time, and outranked a later stand-down as one that was dated ahead. And any eight agents of one host could make a desk believe in a stand-down.

A hunt of 2,000 seeds of the desk failed once, on 720000246. After a cut of 44 s the desk took gateways for silent, stopped counting a feeder that had failed to close, and opened one too many. It now waits until it could have heard them.
