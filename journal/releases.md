# Releases that mix

**Superseded in part.** Two releases can now run side by side, at [one level](levels.md).

## The problem

A node of 659e095 registered with a cluster of d587147 and became a head. Streams named the format `catena/1` in both, though the messages had changed, and Raft and the copies named no release at all.

## Options

| Where the number goes | What an older server does |
|---|---|
| The upgrade's name | Refuses streams. But Raft and the copies are plain calls, and clients share the name |
| A header, checked by both sides | Ignores it, and has stepped Raft or condemned a replica before the caller sees the answer |
| The path of every call between servers | Finds no handler, and acts on nothing. Chosen |

The transport puts the number in and takes it out, so no handler can forget it. The number is not the release's name, so that a release which changes no message can still roll through a cluster.

With real builds of 659e095 and d587147, a new node and a new member stayed out of the old cluster, and an old node out of the new one. Each side logged both protocols: the old one prints the new one's refusal. The old builds' commands, and so their Go client, read and wrote on the upgraded cluster.

## The reminder

Since clusters have [levels](levels.md), a new message needs no new number. A test checks that the servers' messages keep the fields that were recorded at the last release. It cannot see a change of meaning or of encoding, nor the formats of entries and snapshots.
