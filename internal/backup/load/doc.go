// Package load turns the pieces of a backup and the sections of an archive into the steps of a restore.
// A node runs it if it reaches the target itself, and the command otherwise.
package load
