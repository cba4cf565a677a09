# Another program could use up a Python client's files

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** Another user made 1,100 idle connections to the tunnel's port. None got through, but the game could open no file.

**Cause.** The tunnel waited without a limit for each connection's greeting, even once it had its one caller.

**Fix.** When the caller is through, the tunnel cuts every other connection, and each later one at once. It accepts only a few at a time. Until then the dialer's limit of 5 s bounds the wait.

**Test.** `test_it_keeps_no_connection_beside_its_caller`.
