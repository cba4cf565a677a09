package promises

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
)

// A few partitions are always busy. The others are busy in turn, and go cold in between.
const (
	hotPartitions  = 4
	coldPartitions = 160
	warmAtOnce     = 8
	busyPartitions = hotPartitions + coldPartitions
)

type partition struct {
	name     string
	receipts bool                   // each write leaves one; otherwise the whole partition may be deleted
	archived bool                   // it is part of the archive
	recent   atomic.Pointer[[]look] // the answer to a recent read
}

// A workload is the clients of one run.
type workload struct {
	*history
	options    *Options
	prefix     string
	window     time.Duration
	addresses  []string
	network    catena.Network
	http       *http.Client
	http2      *http.Client
	clients    []goRoute
	bundles    []*bundleRoute
	typeScript *relayRoute // nil without --typescript
	endBundles context.CancelFunc
	partitions []*partition
	archive    []*partition // those of partitions that follow the busy ones
	large      []*partition // this and the next six are also among partitions
	saves      []*partition
	crowds     []*partition
	hogs       []*partition
	ballast    []*partition
	zipped     []*partition
	names      []*partition
	spans      spans
	owners     []*owner
	pairs      pairsMet
	payments   payments
	lullEnd    atomic.Int64 // no worker begins a step before this time
	tags       atomic.Int64
	dials      atomic.Int64
	suspect    atomic.Pointer[string] // the node that was last stopped, and so may be out of date
}

func newWorkload(o *Options, h *history, addresses []string, window time.Duration) (*workload, error) {
	l := &workload{history: h, options: o, window: window, addresses: addresses,
		prefix: fmt.Sprintf("%s%x-", ownPrefix, rand.Uint32()),
		http:   &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}}
	var cleartext http.Protocols
	cleartext.SetUnencryptedHTTP2(true)
	l.http2 = &http.Client{Transport: &http.Transport{Protocols: &cleartext}}
	if o.TLSCA != "" {
		var err error
		if l.network, err = catena.TLS(o.TLSCA, o.TLSCert, o.TLSKey); err != nil {
			return nil, err
		}
		config, err := o.tlsConfig()
		if err != nil {
			return nil, err
		}
		l.http, l.http2 = l.network.HTTPClient(), &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
	}
	for i := range 4 {
		route, err := l.dial(strings.Join(addresses, ","), i%2 == 1)
		if err != nil {
			return nil, err
		}
		l.clients = append(l.clients, route)
	}
	life, end := context.WithCancel(context.Background())
	l.endBundles = end
	for i := range 2 * len(addresses) {
		var options []connect.ClientOption
		if i%3 == 0 {
			options = append(options, connect.WithSendGzip())
		}
		l.bundles = append(l.bundles, &bundleRoute{grpcRoute: l.grpcAt(addresses[i/2], options...), streams: i%2 == 1, history: h, life: life})
	}
	for i := range busyPartitions + max(0, o.Archive)*archivePartitionsPerMiB {
		l.partitions = append(l.partitions, &partition{name: fmt.Sprint(l.prefix, i), receipts: i%2 == 0, archived: i >= busyPartitions})
	}
	l.archive = l.partitions[busyPartitions:]
	l.large = l.addPartitions("large-", o.largePartitions(), true)
	l.saves = l.addPartitions("saves-", savePartitions*min(o.Saves, 1), true)
	l.crowds = l.addPartitions("crowd-", o.Crowds, true)
	l.hogs = l.addPartitions("hog-", 2*o.Hogs, true)
	l.ballast = l.addPartitions("ballast-", ballastPartitions*min(o.Disk, 1), false)
	l.zipped = l.addPartitions("gzip-", 2, false)
	l.names = l.addPartitions("names-", namePartitions*min(o.Names, 1), true)
	for _, p := range l.names {
		p.receipts = true
	}
	l.spans.name(l.prefix)
	for i := range o.Owners {
		l.owners = append(l.owners, newOwner(l.prefix, i))
	}
	l.pairs.missing = o.validPairs()
	l.suspect.Store(&addresses[0])
	return l, nil
}

// addPartitions adds a family of partitions. If it has receipts, every other one does.
func (l *workload) addPartitions(family string, count int, receipts bool) []*partition {
	var added []*partition
	for i := range count {
		added = append(added, &partition{name: fmt.Sprint(l.prefix, family, i), receipts: receipts && i%2 == 0})
	}
	l.partitions = append(l.partitions, added...)
	return added
}

func (l *workload) dial(addresses string, spread bool) (goRoute, error) {
	client, err := catena.NewClient(addresses, &catena.Options{SpreadReads: spread, Network: l.nextNetwork()})
	return goRoute{client, map[bool]string{false: "go", true: "go-spread"}[spread]}, err
}

func (l *workload) url(address, path string) string {
	if l.network != nil {
		return l.network.URL(address, path)
	}
	return "http://" + address + path
}

func (l *workload) jsonAt(address string) jsonRoute {
	return jsonRoute{l.http, func(path string) string { return l.url(address, path) }}
}

func (l *workload) grpcAt(address string, options ...connect.ClientOption) grpcRoute {
	return grpcRoute{api.NewCatenaClient(l.http2, l.url(address, ""), append(options, connect.WithGRPC())...), address}
}

func (l *workload) close() {
	for _, route := range l.clients {
		route.client.Close()
	}
	l.endBundles()
	l.http.CloseIdleConnections()
	l.http2.CloseIdleConnections()
}

// run makes calls until ctx ends, and fails if one of them then never returns.
func (l *workload) run(ctx context.Context) error {
	var group sync.WaitGroup
	// The archive has workers of its own, so that the other partitions stay as busy as without it.
	archivists := min(len(l.archive), (l.options.Workers+1)/2)
	firstSaver := l.options.Workers + archivists + l.options.Large
	firstHog := firstSaver + l.options.Saves + l.options.Crowds
	firstSharer := firstHog + l.options.Hogs + l.options.Spans + l.options.Leases + min(l.options.Leases, 1)
	firstOwner := firstSharer + l.options.Names
	for i := range firstOwner + len(l.owners) {
		w := l.newWorker(i + 1)
		step := w.step
		switch {
		case i >= firstOwner:
			step = func() {
				if w.spans.open.Load() {
					w.stepOwner(w.owners[i-firstOwner], w.timeout())
				}
			}
		case i >= firstSharer:
			step = w.nameSharer()
		case i == firstHog+l.options.Hogs+l.options.Spans+l.options.Leases:
			step = w.lateSender()
		case i >= firstHog+l.options.Hogs+l.options.Spans:
			step = w.leaseKeeper()
		case i >= firstHog+l.options.Hogs:
			step = w.stepSpans
		case i >= firstHog:
			step = w.stepHog
		case i >= firstSaver+l.options.Saves:
			step = w.stepCrowd
		case i >= firstSaver:
			step = w.stepSaves
		case i >= l.options.Workers+archivists:
			step = w.stepLarge
		case i == l.options.Workers:
			step = func() { w.flood(ctx) }
		case i > l.options.Workers:
			step = w.visitArchive
		case i%12 == 11:
			step = w.askSuspect
		}
		group.Go(func() {
			for ctx.Err() == nil {
				l.awaitLull()
				step()
				time.Sleep(time.Duration(w.random.Int64N(1 + 2*int64(l.options.Pause))))
			}
		})
	}
	done := make(chan struct{})
	go func() { group.Wait(); close(done) }()
	<-ctx.Done()
	select {
	case <-done:
		return nil
	case <-time.After(patience):
		return errors.New("a call outlived its deadline, or its callback never came")
	}
}

func (l *workload) awaitLull() {
	for l.now() < l.lullEnd.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

// do makes one call and records it.
func (l *workload) do(r route, c *call, timeout time.Duration) *call {
	c.Start = l.now()
	l.finish(attempt(r, c, timeout))
	return c
}

func attempt(r route, c *call, timeout time.Duration) *call {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	c.Via = r.name()
	r.send(ctx, c)
	return c
}

// A worker is one sequence of calls.
type worker struct {
	*workload
	random *rand.Rand
}

func (l *workload) newWorker(number int) *worker {
	return &worker{l, rand.New(rand.NewPCG(l.options.Seed, uint64(number)))}
}

func (w *worker) route() route {
	if w.typeScript != nil && w.chance(15) {
		return w.typeScript
	}
	if w.chance(4) {
		address := pick(w, w.addresses)
		return pick(w, []route{w.zippedAt(address), w.grpcAt(address, connect.WithSendGzip())})
	}
	if w.chance(20) {
		return w.jsonAt(pick(w, w.addresses))
	}
	if w.chance(15) {
		return w.grpcAt(pick(w, w.addresses))
	}
	if w.chance(15) {
		return pick(w, w.bundles)
	}
	return pick(w, w.clients)
}

// timeout is sometimes too short for an answer, which makes unknown outcomes without a fault.
func (w *worker) timeout() time.Duration {
	if w.chance(10) {
		return time.Duration(w.random.Int64N(int64(4 * time.Millisecond)))
	}
	return pick(w, []time.Duration{30, 30, 100, 100, 400, 2000}) * time.Millisecond
}

func (w *worker) partition() *partition {
	if w.chance(50) {
		return pick(w, w.partitions[:hotPartitions])
	}
	first := int(time.Since(w.began)/time.Second) * warmAtOnce
	return w.partitions[hotPartitions+(first+w.random.IntN(warmAtOnce))%coldPartitions]
}

func (w *worker) step() { w.callOn(w.partition()) }

// visitArchive sometimes rewrites many keys, so that flushes and compactions never end
// and a key has old values in several tables.
func (w *worker) visitArchive() {
	p := pick(w, w.archive)
	if w.chance(15) {
		w.followUp(w.do(w.route(), w.stock(p, 40), w.timeout()))
		return
	}
	for range 1 + w.random.IntN(3) {
		w.callOn(p)
	}
}

func (w *worker) callOn(p *partition) {
	switch n := w.random.IntN(100); {
	case n < 30:
		c := w.do(w.route(), w.newCommit(p), w.timeout())
		if c.final() && w.chance(30) {
			w.readBack(c)
		}
		w.followUp(c)
	case n < 34:
		w.race(p)
	case n < 37:
		w.burst(p)
	case n < 49:
		w.followUp(w.update(w.newWrite(updateCall, p), p))
	case n < 58:
		w.revisit()
	case n < 64:
		w.scanWhole(p, w.scan(p), w.timeout())
	case n < 67:
		w.bundle()
	case n < 70 && w.startsAtHighestLevel():
		w.count(p)
	case n < 73 && w.startsAtHighestLevel():
		w.peekAround(p)
	default:
		w.read(w.route(), p)
	}
}

// readBack reads a write's keys the moment it is answered, when a member may not have applied it yet.
func (w *worker) readBack(write *call) {
	c := &call{Kind: readCall, Partition: write.Partition, Looks: []look{{Key: countKey}}}
	for _, o := range write.Bodies[0].Ops {
		if o.Key != "" && o.Key != countKey && !strings.HasPrefix(o.Key, receiptPrefix) {
			c.Looks = append(c.Looks, look{Key: o.Key})
		}
	}
	w.do(pick(w, w.clients), c, w.timeout())
}

func (w *worker) newCommit(p *partition) *call {
	c := w.newWrite(commitCall, p)
	b := w.commitBody(p, w.chance(80))
	b.Guards = w.guards(p)
	c.Bodies = []*body{b}
	return c
}

// commitOf returns a new write of these operations, between the count and its seal.
func (w *worker) commitOf(p *partition, ops ...op) *call {
	c, tag := w.newWrite(commitCall, p), w.tags.Add(1)
	c.Bodies = []*body{{Tag: tag, Ops: slices.Concat([]op{unbounded(countKey, 1)}, ops, []op{p.seal(tag)})}}
	return c
}

// named gives c an ID that never expires.
func (w *worker) named(c *call) *call {
	c.ID, c.Expiring, c.Expiry = fmt.Sprint("id-", w.tags.Add(1)), false, 0
	return c
}

// again returns a new call of this kind, with c's ID.
func (c *call) again(kind string) *call {
	next := &call{Kind: kind, Partition: c.Partition, ID: c.ID, Expiring: c.Expiring, Expiry: c.Expiry, Name: c.Name, Keep: c.Keep, Began: c.Began, Spans: c.Spans}
	if kind == commitCall {
		next.Bodies, next.AsRun = c.Bodies, c.AsRun
	}
	return next
}

// followUp sometimes repeats or resolves a write at once, by another route.
func (w *worker) followUp(c *call) {
	if !strings.HasPrefix(c.ID, noID) && (w.chance(5) || !c.final() && w.chance(60)) {
		w.repeat(c)
	}
}

func (w *worker) repeat(c *call) {
	switch {
	case c.Name != "": // a resolve would have the outcome of any call with the name
		w.do(w.datingRoute(), c.again(commitCall), w.timeout())
	case w.chance(40) || c.Kind == resolveCall:
		w.do(w.route(), c.again(resolveCall), w.timeout())
	case c.Kind == commitCall:
		w.do(w.route(), c.again(commitCall), w.timeout())
	default:
		i := slices.IndexFunc(w.partitions, func(p *partition) bool { return p.name == c.Partition })
		w.update(c.again(updateCall), w.partitions[i])
	}
}

// revisit repeats a write of any age, and so across failovers, flushes and restarts.
func (w *worker) revisit() {
	calls := w.all()
	if w.chance(50) {
		calls = calls[max(0, len(calls)-10000):]
	}
	if len(calls) > 0 {
		if c := pick(w, calls); c.hasID() && !strings.HasPrefix(c.ID, noID) {
			w.repeat(c)
		}
	}
}

// race uses one ID from several clients at once: the same body, other bodies and Resolve.
func (w *worker) race(p *partition) {
	first := w.newWrite(commitCall, p)
	first.Bodies, first.AsRun = []*body{w.commitBody(p, true)}, w.chance(40)
	calls := []*call{first, first.again(commitCall), first.again(pick(w, []string{commitCall, resolveCall}))}
	if w.chance(60) {
		calls[1].Bodies = []*body{w.commitBody(p, true)}
		calls[1].Bodies[0].Guards = w.guards(p)
	}
	w.together(w.timeout, calls...)
}

// together makes the calls at once, each by a route and with a timeout of its own.
func (w *worker) together(drawTimeout func() time.Duration, calls ...*call) {
	var group sync.WaitGroup
	for _, c := range calls {
		route, timeout := w.route(), drawTimeout()
		group.Go(func() { w.do(route, c, timeout) })
	}
	group.Wait()
}

// burst commits asynchronously, so that writes run on top of uncommitted ones.
func (w *worker) burst(p *partition) {
	calls := make([]*call, 12)
	for i := range calls {
		calls[i] = w.newCommit(p)
	}
	w.commitTogether(calls, w.timeout())
}

func (w *worker) commitTogether(calls []*call, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	route := pick(w, w.clients)
	var group sync.WaitGroup // a second callback for one call makes it panic
	for _, c := range calls {
		done := func(result catena.Result, err error) {
			c.Reply = replyOf(result, err)
			w.finish(c)
			group.Done()
		}
		group.Add(1)
		c.Via, c.Start = "go-async", w.now()
		if err := route.client.CommitAsync(ctx, txnOf(c), done); err != nil {
			done(catena.Result{}, err)
		}
	}
	group.Wait()
}

func (w *worker) read(r route, p *partition) {
	c := w.do(r, &call{Kind: readCall, Partition: p.name, Guards: w.guards(p), Looks: w.looks(p)}, w.timeout())
	if c.Reply.Outcome == applied {
		p.recent.Store(&c.Looks)
	}
}

// scanWhole reads all of l's range by ScanAll.
func (w *worker) scanWhole(p *partition, l look, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	route := pick(w, w.clients)
	c := &call{Kind: readCall, Via: route.label + "-scanall", Partition: p.name, Start: w.now()}
	items, err := route.client.ScanAll(ctx, p.name, l.span())
	l.Limit, l.Items = 0, itemsOf(items)
	c.Looks, c.Reply = []look{l}, replyOf(catena.Result{}, err)
	w.finish(c)
}

// askSuspect reads through a new client that knows only the node which was last stopped.
// It gets that node's map the moment the node is back, before the node knows better.
func (w *worker) askSuspect() {
	route, err := w.dial(*w.suspect.Load(), w.chance(50))
	if err != nil {
		return // newWorkload has dialled the same address
	}
	defer route.client.Close()
	route.label += "-new"
	var group sync.WaitGroup
	for _, p := range w.partitions[:hotPartitions] {
		group.Go(func() {
			w.do(route, &call{Kind: readCall, Partition: p.name, Looks: []look{{Key: countKey}}}, 200*time.Millisecond)
		})
	}
	group.Wait()
	time.Sleep(20 * time.Millisecond)
}

// noID starts the stand-in for the ID of an Update that made its own and never told it.
const noID = "untold-"

// update runs a random function by UpdateWithID, or by Update, whose own ID then replaces c's.
func (w *worker) update(c *call, p *partition) *call {
	ctx, cancel := context.WithTimeout(context.Background(), w.timeout())
	defer cancel()
	if w.typeScript != nil && w.chance(25) {
		return w.updateInTypeScript(ctx, c, p)
	}
	route := pick(w, w.clients)
	function := func(run *catena.Run) error { return w.runOnce(run, c, p) }
	c.Via, c.Start = route.label, w.now()
	if !p.receipts || w.chance(60) {
		c.Reply = replyOf(route.client.UpdateWithID(ctx, p.name, idOf(c), function))
		w.finish(c)
		return c
	}
	result, err := route.client.Update(ctx, p.name, function)
	c.Reply = replyOf(result, err)
	if failure, is := errors.AsType[*catena.Error](err); is {
		result.ID = failure.ID
	}
	c.ID, c.Expiring, c.Expiry = result.ID.String(), true, c.Start+int64(w.window)
	if result.ID.IsZero() || c.Reply.Outcome == aborted {
		c.ID, c.Expiring = fmt.Sprint(noID, w.tags.Add(1)), false
	}
	w.finish(c)
	return c
}

func (w *worker) runOnce(run *catena.Run, c *call, p *partition) (err error) {
	b := w.body(p, true)
	b.Start = w.now()
	c.Bodies = append(c.Bodies, b)
	defer func() { b.End = w.now() }()
	if b.Saw, err = readIn(run, w.looks(p)); err != nil {
		return err
	}
	for _, o := range b.Ops {
		addOp(run, o)
	}
	if w.chance(30) {
		if b.Then, err = readIn(run, w.looks(p)); err != nil {
			return err
		}
	}
	if w.chance(5) {
		return errGiveUp
	}
	return nil
}

// readIn makes the looks one after the other, and returns those that were answered.
func readIn(run *catena.Run, looks []look) ([]look, error) {
	for i := range looks {
		l := &looks[i]
		if l.Key != "" {
			value, err := run.Get(l.Key)
			if err != nil {
				return looks[:i], err
			}
			l.Items = []item{itemOf(l.Key, value)}
			continue
		}
		scan := run.Scan
		if l.Reverse {
			scan = run.ScanReverse
		}
		items, err := scan(l.span(), l.Limit)
		if err != nil {
			return looks[:i], err
		}
		l.Items = itemsOf(items)
	}
	return looks, nil
}

func (o *Options) tlsConfig() (*tls.Config, error) {
	authorities, err := os.ReadFile(o.TLSCA)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authorities)
	certificate, err := tls.LoadX509KeyPair(o.TLSCert, o.TLSKey)
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}}, err
}

// count is a read whose pages have no items, and so give no later call its guards.
func (w *worker) count(p *partition) {
	c := &call{Kind: readCall, Partition: p.name, Looks: []look{w.scan(p), {Key: w.anyKey(p)}}}
	c.Looks[0].Counts = true
	w.do(w.route(), c, w.timeout())
}

// peekAround looks at an ID before, during and after its write, which must not be cancelled for that.
func (w *worker) peekAround(p *partition) {
	write := w.newCommit(p)
	if strings.HasPrefix(write.ID, noID) {
		return
	}
	w.do(w.route(), write.peek(), w.timeout())
	w.together(w.timeout, write, write.peek())
	w.do(w.route(), write.peek(), w.timeout())
}

func (c *call) peek() *call {
	peek := c.again(resolveCall)
	peek.Peek = true
	return peek
}
