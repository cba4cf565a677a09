# An idle node refused most gzipped saves

Area: the gateway. State: fixed.

**Found by** the model tester of the clients, and the model tester of overloads.

**How it showed.** Of 800 saves of 75 kB from 16 callers, about 500 found no room on a node of 1 GiB.

**Cause.** A compressed body was charged 1,032 times its size until its call ended, and could not wait in HTTP/2.

**Fix.** It is charged as it is inflated. The library does not tell a decompressor whose message it has, so a compressed request gets a handler of its own. Inflating also stops at the limit now.

**Test.** `TestCompressedSavesAreChargedByTheirSize`.
