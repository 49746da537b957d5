# IG16: a second gateway with its own port on the device closed too

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Two gateways of one agent ran on one machine, each with its own port on a DNP3 device. Neither stood by. One restore closed twice onto a fault, 0.2 s apart.
- **Cause.** A gateway claimed only the points that it writes, and those are spelled with the device's address and port.
- **Fix.** It also claims the output's name, with the network and the closer's agent. That is what orders know the breaker by. A standby shows itself to the closer of a pulsed coil in the same way.
- **Test.** `TestSecondGatewayWithItsOwnPortOnTheDeviceSendsNoSecondClose`.
- **Cost.** Two gateways of one agent on one machine cannot use one name for two breakers. The second stands by.
- **Not chosen.** To leave the port out of a point's spelling. A terminal server has a different device on each port.
- **Limit.** If both the address and the name differ, the two files describe two breakers, and nothing shows that they are one.
