# An ID that was stored as text came back as another ID

Area: clients. State: fixed.

**Found by** two model testers.

**How it showed.** In C# and Python a resolve called a paid order cancelled, and a repeat paid again.

**Cause.** A string converts to a named ID by itself, and the text of an expiring ID is a string.

**Fix.** A plain string that is a version 7 UUID is invalid, and the error names both kinds. So is what Python prints for an ID. We did not take such a string as an expiring ID, since a program that names its orders so would pay again after its upgrade. A prefix in `ToString` would have left the texts that are already stored, and Python's `uuid`.

**Test.** `test_its_text_is_no_name`, and `BadInputIsNamedAndNothingIsSent` in C#.

**Cost.** A program whose names are such UUIDs must write `NamedId(text)` or `RequestId.Named(text)`.
