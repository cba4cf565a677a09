// Package protocol has the paths and messages between a command and the nodes, and the limits that both must know.
package protocol
