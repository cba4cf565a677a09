// Package take copies a running cluster into a target: once as a backup, or without end as an archive.
package take
