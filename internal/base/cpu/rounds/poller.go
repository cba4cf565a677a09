package rounds

// cause is a set of reasons for which a loop was woken.
type cause int32

const (
	called cause = 1 << iota
	ticked
	heard
)

// Watch has each round call changed, if the socket has received bytes or made room since the
// last call. ended says that no more bytes will come. The watch must be stopped before the socket
// is closed. It fails with errors.ErrUnsupported on a system other than Linux.
func (p *Pool) Watch(fd int, changed func(readable, ended bool)) (stop func(), err error) {
	return p.poller.watch(fd, true, changed)
}

// WatchArrivals is Watch for a socket whose room does not matter. One for datagrams makes room with each that it sends.
func (p *Pool) WatchArrivals(fd int, arrived func()) (stop func(), err error) {
	return p.poller.watch(fd, false, func(bool, bool) { arrived() })
}
