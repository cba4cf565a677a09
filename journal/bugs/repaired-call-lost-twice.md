# A repaired call was answered by the path that had lost it

Area: clients. State: fixed.

**Found by** a model tester, whose firewall began to drop UDP. Of about 100 calls with a deadline of 200 ms, 6 to 9 failed.

**Cause.** Checks had stopped moving answers to the stream, and a repair did not either. So the answer needed a second check.

**Fix.** A node answers on the stream after a repair, until the next datagram comes.

**Test.** `TestARepairedCallIsAnsweredOnTheStream`.
