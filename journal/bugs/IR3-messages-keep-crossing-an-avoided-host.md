# IR3: messages kept crossing an avoided host

State: fixed

A model-run check of the clients' record found [IO5](IO5-messages-stay-on-an-avoided-host.md) again.
