package launch

import "syscall"

// A child has its own process group, so that Ctrl-C reaches only the launcher,
// which then does not report its children's ends as failures. It is killed if the launcher is.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
