package main

import "syscall"

// A test that panics runs no other test's cleanup, and their servers would keep their ports from later runs.
func init() { commandAttributes = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
