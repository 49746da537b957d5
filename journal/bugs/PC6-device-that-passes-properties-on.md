# PC6: an MQTT device that passed a command's properties on was never heard

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** It obeyed and said so, and the order was `missed`. Version 3 did not have it.
- **Cause.** The fix of [FG16](FG16-wrong-pages.md) dropped any message with those properties.
- **Fix.** A command also names its topic, and only a message on that topic is dropped.
- **Test.** `TestCommandIsNoReadingButAnAnswerWithItsPropertiesIs`.
- **Cost.** A third user property, `topic`, in each command.
