// Package fault lets tests disturb a real process: its network here, and its
// disk in faultfs.
//
// The switches exist only under the build tag "faults". Such a process reads
// its Switches from the file that the variable CATENA_FAULTS names, when it
// starts and at each Signal. A fault therefore outlasts a restart, as a cut
// cable or a full disk does. While no switch is set, a wrapped call costs a
// few atomic operations.
package fault
