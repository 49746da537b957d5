What this says of pulses, stalled brokers and an old `state` folder is replaced by [late-and-repeated](late-and-repeated.md).

# An output is a state, and not a stream of commands

**Problem.** Tried with pymodbus and mosquitto, the gateway closed a breaker 23 s after that order had expired, wrote one order 63 times, and missed others with every
health point green. The actuator's action wrote the outputs, and any error meant "write again". A low-frequency proposal could close a breaker, and an event got one order however deep it went.

**Chosen.** The action only records a wanted state. One goroutine for each output writes it once, reads it back, and raises an alarm.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| The output changes after it has taken | Write again while in force; alarm | Alarm. Protection may have tripped it, and closing onto a fault twice is worse than waiting. For shedding, the gateway proposes again. |
| Read before the first write | Always; never; only for amounts | Only where a proposal could lower an amount. Many RTUs act on the write, not on the coil's level, so a coil that still reads 1 needs its command. |
| A crash between the record and the first byte | Write again; read first | Read first. Without a read-back that is an alarm. The record is made after connecting, so a dead device costs no syncs and opens no such window. |
| An amount that cannot be read, and a proposal for less than was last written | Write it; write the greater; hold it back | Hold it back, with an alarm. Writing 30 over 60 closed breakers in a sag, and writing 60 sheds what nobody ordered. |
| A broker that has stalled | A reset of the connection; QoS 2; a question first | A question first. Linux hands a woken broker what came before the reset, and mosquitto then delivered it after its expiry. QoS 2 would lose the answer that nobody subscribes. |
| Whether an operator has shed | A flag on each output; one on the subject | On the subject. The flag on an output was lost in the next event, and never reached a closing coil of its own. |
| A pulse, which never reads back | Write until expiry; stop | Three accepted commands. Refusals are not counted, so a device that is busy for 20 s still gets its order. |
| A device that closes after each reply | Wait 50 ms for its close; read first | Read first, if the connection has answered only once. The wait was built, and would lose the race to a slower device. |
| Two proposals for one event | Voters abstain; outputs do not repeat | The second. Voters cannot know that one substation lost its coil, so their abstention would block its new order. |
| What a proposal is for | The voter's own table; the motion's id | Both. A gateway need not have a `propose` table, and the id is signed. |
| Two authorities | Two gateways that talk; one that obeys both | One. A second on the machine is refused by an abstract socket's name, believed only if the same user holds it. |
| A retained value from a bridge | Refuse all that have the flag; refuse repeats; ask for a run | A run of three. Refusing all would silence the many live meters that retain, and a bridge may hold a later value than the broker, so one change proves nothing. |

No other rejected option was built.

**Whose word.** An order rests on a verified tally. "Newer" rests on slots, and between authorities on the opener's signed time, which voters check against their clocks. "In effect" rests on the device:
one that lies cannot be caught. With an old `state` folder, orders still in force are written once more. A proposer that lies about a motion's purpose gains nothing: it could as well ask as an operator.

## Libraries

simonvetter/modbus dials by itself, so its socket cannot be told to drop unsent bytes. It also numbers each connection's requests from 1, and has no way to share a connection's order among units.
The client's framing is now ours, about 50 lines. The library remains as the health server and as a test device, beside pymodbus and mbpoll.
`SO_LINGER` 0 covers a close and a kill, and `TCP_USER_TIMEOUT` a paused process.

MQTT 3.1.1 acknowledges a denied publish and has no expiry, so paho.golang replaced paho.mqtt.golang. There is no fallback: it would be the unsafe case, and silent.

## Checks

The seeded test gives each order its own number, so a device's history shows which order reached it. It cuts a link with a socket filter that drops every packet, which needs no root and leaves the sender's kernel retransmitting.

On 703455c, with all orders from one authority since a gateway then obeyed only one, seed 1 fails: 15 commands came after their expiry, one after a newer one, and 22 again after they had taken.
That run cannot judge alarms, whose log lines did not exist. Today's gateway passes seeds 1 to 7, with 179 to 338 faults each. With its alarms taken out of the log, seed 1 fails ten times.

**Wrong guesses.** A first version ignored a matching read that was no newer than the last write, and after a restart called such an output mismatched. A story on the made-up clock found it.
It also passed over superseded orders, so a gateway that was down for "60" and then "30" would shed less than its neighbours, with no alarm. Superseded orders are now entered in one step with the one that stands.
