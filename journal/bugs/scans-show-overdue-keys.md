# Scans showed keys long after their deadline

Area: reads and expiry. State: fixed.

A call had a due key deleted first only if it named it. When ten million fell due at once, scans, counts and range guards saw them for up to 92 s, against the second that is promised. A remembered digest also let a guard pass over such a key, and a get saw one that another call had latched.

The head now deletes the overdue keys in a call's way first. [The entry on expiry](../expiry.md#when-the-sweep-is-behind) has the options.
