# The copies of a Python template were paid once

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** Ten rewards were stamped from one `Txn` by pickling it. Ten commits succeeded, and one was paid. A deep copy was refused, with advice that led to the same loss.

**Cause.** [An earlier fix](txn-takes-two-ids.md) drew the ID at a pickle. That guessed that every copy is a repeat, as 0.8.0 had guessed that every copy is new.

**Fix.** Only the original may draw an ID. A copy that was made without one is invalid until it gets `with_id`, whether it comes from a pickle, a deep copy or a fork. Refusing the copy itself would tell the program sooner, but would break `deepcopy(template).with_id(order)`, which is right.

**Test.** `test_each_copy_of_a_template_needs_its_own_id`.

**Cost.** A program that commits such copies must give them IDs.
