# The feed mishandled three extremes

Area: the change feed. State: fixed.

**Found by** a model tester. A start an hour ahead began now. A page of zero bytes had 95 MiB in JSON. A counter that fell by over 2^63 was said to rise.

**Cause.** A cursor can name only a version that exists. JSON spends six bytes on a control character. The difference wrapped around.

**Fix.** A start up to 3 s ahead is waited for, and a later one is refused. Transactions with over 24 MiB of escaped text go in base64. A difference that does not fit gives `old` instead.

**Test.** `TestExtremeTransactionsAndStarts`.

**Cost.** None.
