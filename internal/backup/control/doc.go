// Package control is the way of a command to a running cluster. It finds the heads, takes cuts, hands out jobs,
// freezes and thaws, and sets the feed.
package control
