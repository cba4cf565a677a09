// Package faultfs applies the disk switches of package fault to a node's files.
// Without the build tag "faults" it does nothing.
//
// A loss of power is real: the process undoes its unsynced writes on the disk
// and then kills itself. A file's data is durable once that file is synced.
// Creates, links, renames and removals are durable, in order, once any
// directory is synced, as on a file system with one journal.
package faultfs
