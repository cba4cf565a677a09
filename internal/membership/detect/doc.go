// Package detect gives each node, and each link between two, one state. It takes
// what the membership leader hears, and knows nothing of what is done about it.
// Like package plan it is pure: it has no goroutine, clock or I/O, and no result
// depends on the order of a map. Nothing in it is safe for concurrent use.
//
// Three rules run through it:
//   - Nobody fails on one party's word, since that party's network may be what failed.
//   - A limit follows what the node's peers need. So a cause that they share blames nobody.
//   - Only a delay that has ended raises a limit. Nodes that are gone, however many, slow nothing down.
//
// No state bears on safety. A wrong one costs an epoch, or time.
package detect
