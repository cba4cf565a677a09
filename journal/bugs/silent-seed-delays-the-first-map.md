# A silent seed delayed a new client's map by 8 s

Area: clients. State: fixed.

Never released. A client [spaces its requests by HTTP](../crowds.md) by how long they take, and took its survey of the seeds for the first of them. A survey waits a second for a silent seed. If the first poll then went to a member, which has no map to give, the next came 8 s later.

The survey now counts until its first reply, and a quick failure counts as a quick request. `TestSilentAndDeadSeedsAreNotWaitedFor` found it.
