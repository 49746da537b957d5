# ZF5: coil 00002 trips the next breaker

State: open

Known issue (Switching): Coil 00002 trips the next breaker.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Coils are copied in the five-digit form, where `00001` is address 0. The contacts are right, since `10002` would page
- **How it shows.** Each trip goes to the next coil. An order of 5 MW makes up for each "failure", and opens all five hospitals
- **What is right.** A number padded to five or six digits is refused
- **Cause, by reading.** `gateway/field/modbus/register.go` `parseRegister` drops the zeros
- **Tests.** None yet.
