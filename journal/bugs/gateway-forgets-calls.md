# A gateway that was short of memory forgot calls

Area: the gateway. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** A JSON read had no answer long after its deadline, and kept its memory.

**Cause.** The link held finished calls back while another frame was buffered. If that frame then waited for memory and the link ended, nothing finished them.

**Fix.** They are held back only before a small frame, which can neither wait nor fail.

**Test.** `TestAnAnswerBeforeOneThatWaitsForMemoryEndsItsCall`.
