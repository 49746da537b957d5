version: v2
lint:
  use: [STANDARD]
  except:
    # Streams and their long-poll forms share messages, so that one client can use either.
    - RPC_REQUEST_RESPONSE_UNIQUE
    - RPC_REQUEST_STANDARD_NAME
    - RPC_RESPONSE_STANDARD_NAME
breaking:
  use: [WIRE_JSON]
