// Package serve is the side of the nodes: it takes and keeps cuts, does the jobs of a command, and commits the steps of a restore.
package serve
