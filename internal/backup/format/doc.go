// Package format reads and writes what a target holds: the manifest and pieces of a backup, and the
// entries and sections of an archive. It knows of no cluster. What any release has stored must still open.
package format
