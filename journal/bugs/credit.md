# The credit refused loads that a chain could carry

Area: memory and overload. State: fixed.

**Found by** the model tester who checked clients' records, and the model tester of scale.

**How it showed.** Half of a light load was refused while a chain's time varied, and all of it after one pause on a chain that had become slower.

**Cause.** The [credit](../ledger.md#credit) guessed from a call's time whether there was a queue. A limit that was too low lowered the rate, and so the next limit.

**Fix.** It is gone. The client sheds calls only after the node's own queue has refused some. After a node's refusal the client keeps no more calls under way than the node has, and doubles that in each round trip. No rule that sees only waits can tell a queue from a slow chain in time, and each special case had brought a new failure.

**Cost.** Three nodes shared one core, and were offered 500,000 trades a second for 12 s, once for each row.

| | One client: trades/s; longest wait | Thirty |
|---|---|---|
| With the credit | 57,000; 1.0 s | 58,000; 1.8 s, and 0.25 s once it had settled |
| Bounded queues alone | 89,000; 2.5 s | 46,000; 11 s, and 60,000 ended unknown |
| With shedding | 63,000; 1.4 s | 55,000; 4.7 s, and 1.5 s once it had settled |

The bounded queues alone were not enough, since each client has its own. With shedding, a few calls at first still waited for 10 s. I suspected the excuse for stalls, and then a queue in the chain; both were wrong. Calls that the node kept refusing were not shed while few waited with them.

**Test.** `TestAChainWhoseTimeVariesRefusesNoCall` and `TestAStallOnASlowChainRefusesNoCall`. The tests of the credit went with it.
