# A client with no pin wrote to another cluster

Area: clients. State: fixed.

It took a minority's answer after a second. [The seeds' entry](../seeds.md#a-lone-stranger) has the new rule.
