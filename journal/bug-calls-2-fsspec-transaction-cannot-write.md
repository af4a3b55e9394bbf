# calls-2: An fsspec transaction cannot write below a directory that it has restored

Status: open

Found by the tester of the clients' fixes, a model. It is a regression from clients-1: the call raises `ValueError`, and nothing commits.

No fix was attempted: time ran out.
