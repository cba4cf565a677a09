package cores

import "golang.org/x/sys/unix"

// Allowed returns the cores on which the calling thread may run, or none if the machine has too many to tell.
func Allowed() (allowed []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set)
	for core := 0; len(allowed) < set.Count(); core++ {
		if set.IsSet(core) {
			allowed = append(allowed, core)
		}
	}
	return allowed
}
