// Package partition takes one partition of a running cluster back to an earlier time, or makes a copy of it as it was then.
package partition
