# Work that took over 2 s started again for ever

Area: clients. State: fixed.

**Found by** the model tester of overloads, and the model tester of the clients.

**How it showed.** Many scans at once, a commit on a slow disk and a large value over a slow link never ended.

**Cause.** The client replaces a connection after 2 s of silence, and a node sent signs of life only while an account had waiters. The node then dropped the half-done work.

**Fix.** A node counts the calls that it owes each client, and sends an empty frame twice a second while it owes any, or while a frame is arriving. The client's limit is as it was, so released clients gain too, and a dead node is left as soon as before. The limit for unread answers is now for each 64 KiB, not for all that had gathered. The gateway's client no longer takes its own wait for memory for silence.

**Test.** `TestANodeShowsThatItIsAliveOnlyWhileItReceivesOrWorks`.
