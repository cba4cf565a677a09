# Python and C# took a short page for the whole range at a node of 0.7.0

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** An audit summed 32,000 of 40,000 gold with no error, and updates that read were `INVALID`.

**Cause.** Both left the check of pages to the node, and sent the field `paged`. That release has neither.

**Fix.** They check the pages themselves and send the header `Catena-Paged`, as TypeScript does.

**Test.** `test_a_page_that_a_node_has_cut_short_is_invalid`, its like in C#, and the table's script `limits`.

**Cost.** None.
