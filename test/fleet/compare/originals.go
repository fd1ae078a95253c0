//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/uplink"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/directory"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// A simulated host may be a copy of an original, which is a host with a real agent in a cluster apart. The simulated agent passes
// each call to this process, which asks the original once for all its copies, and measures the processor time that it takes.
// Each copy then spends that time on its region's share of the fleet's cores, and replies with the original's bytes.
// Panes are never decoded, so they may be of any format. Only the host's name is replaced in them.

const (
	// firstCopy is the number of the host that the first simulated agent passes for.
	firstCopy = 10_000
	// keepReplies is how long a reply is kept after its last use.
	keepReplies = time.Minute
	// copiesField is that of pull.PanesReply, which each agent fills in for itself.
	copiesField = "Copies"
)

// originals serve the calls of their copies.
type originals struct {
	*system
	shape  shape
	socket string
	agents []*original
	links  *uplink.Agents
	// cores are those of each region's copies.
	cores []*sharedCores
	// unknown is that of the simulatedCounts, once all loads have ended.
	unknown map[string]pane.Spans

	mu      sync.Mutex
	replies map[replyKey]*sharedReply
	work    copiesWork
}

type original struct {
	host, pid int
	peer      wire.Peer
	// timing is held during a call for history, so that its processor time is its own.
	timing sync.Mutex
}

type replyKey struct {
	host    int
	request [sha256.Size]byte
}

// sharedReply is an original's. It is filled in once done is closed.
type sharedReply struct {
	done chan struct{}
	used time.Time // guarded by originals.mu

	body []byte
	// hasName says that the body has the host's name.
	hasName bool
	cost    time.Duration
	err     error
}

// copiesWork sums up the copies' calls for history. Times are in seconds.
type copiesWork struct {
	// computed is by region.
	computed []float64
	// forCores is the wait for those, and forOriginals that for the rig itself.
	forCores, forOriginals, bytes float64
	// lastEnded has, for each priority, when each copy last replied. It is in Unix seconds.
	lastEnded map[schedule.Priority]map[int]float64
}

// startOriginals loads their history as that of some other hosts was, and numbers them after those.
func (b *bench) startOriginals(ctx context.Context, shape shape, hosts fleet.WriterConfig) (*originals, error) {
	s, err := b.up(ctx, "originals", rig.Config{Binary: b.Terrace, Agents: shape.copied, Aggregators: 1}, nil)
	if err != nil {
		return nil, err
	}
	hosts.From, hosts.To = hosts.To, hosts.To+shape.copied
	if err := b.feedHosts(ctx, s, hosts); err != nil {
		return nil, err
	}
	o := &originals{system: s, shape: shape, socket: filepath.Join(b.dir, "socket"), replies: map[replyKey]*sharedReply{}}
	o.work = copiesWork{computed: make([]float64, shape.regions), lastEnded: map[schedule.Priority]map[int]float64{}}
	for i, agent := range s.cluster.Agents {
		p := s.cluster.Processes[slices.IndexFunc(s.cluster.Processes, func(p rig.Process) bool { return p.ID == agent.ID })]
		o.agents = append(o.agents, &original{host: hosts.From + i, pid: p.PID, peer: wire.Peer{ID: p.ID, URL: p.URL}})
	}
	if err := o.link(ctx); err != nil {
		return nil, err
	}
	for range shape.regions {
		o.cores = append(o.cores, &sharedCores{count: agentShare * float64(shape.simulated())})
	}
	b.background.Go(func() error { o.forgetReplies(ctx); return nil })
	return o, o.listen(ctx)
}

// link has the originals link to this process, as they would to an aggregator that wants them.
func (o *originals) link(ctx context.Context) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	methods := wire.HTTPServer{Mux: http.NewServeMux()}
	o.links = uplink.Accept(methods, nil, nil)
	serveUntilDone(ctx, listener, methods.Mux.ServeHTTP)
	store, err := storeapi.NewClient(storeapi.Config{Addresses: []string{o.cluster.RawQuery}, HTTP: node.StoreClient(nil)})
	if err != nil {
		return err
	}
	wanted := directory.Announcement{Aggregator: wire.Peer{ID: "rig", URL: "http://" + listener.Addr().String()}, Draining: true, Wanted: o.cluster.IDs("agent")}
	announce := func() error {
		_, err := directory.Announce.CallOwner(ctx, store, 0, wanted)
		return err
	}
	if err := announce(); err != nil {
		return err
	}
	go func() {
		for await.Sleep(ctx, time.Minute) {
			_ = announce() // The store remembers the last for ten minutes.
		}
	}()
	waiting, stop := context.WithTimeout(ctx, 2*time.Minute)
	defer stop()
	for slices.ContainsFunc(o.agents, func(a *original) bool { return !o.links.Has(a.peer) }) {
		if !await.Sleep(waiting, time.Second/4) {
			return fmt.Errorf("only %d of the originals have linked: %w", o.links.Count(), waiting.Err())
		}
	}
	return nil
}

// copies returns how many each original has.
func (o *originals) copies() map[int]int {
	copies, all := map[int]int{}, o.shape.regions*o.shape.simulated()
	for number := range all {
		if !isSlow(number, o.shape.slow, all) && !isLate(number) {
			copies[o.originalOf(number).host]++
		}
	}
	return copies
}

// originalOf deals them so that a shard has few copies of any one. The store deals a region's agents to its shards in turn.
func (o *originals) originalOf(number int) *original {
	shards := 2 * o.shape.aggregators
	return o.agents[number/shards%len(o.agents)]
}

// copier is a simulated agent's way to its original. A socket in the file system is in reach of every network namespace.
type copier struct {
	transport wire.Transport
	number    int
}

func dialOriginals(socket string) wire.Transport {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}
	return wire.HTTPTransport{Client: &http.Client{Transport: &http.Transport{DialContext: dial, MaxIdleConnsPerHost: math.MaxInt}}}
}

func (c *copier) call(ctx context.Context, method string, request []byte) ([]byte, error) {
	return c.transport.RoundTrip(ctx, wire.Peer{URL: fmt.Sprint("http://originals/", c.number)}, method, request)
}

type numberKey struct{}

func (o *originals) listen(ctx context.Context) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", o.socket)
	if err != nil {
		return err
	}
	methods := wire.HTTPServer{Mux: http.NewServeMux()}
	for _, method := range append([]string{pull.AgentPrepare.Name, pull.AgentMeasure.Name}, panesMethods...) {
		methods.Serve(method, func(call context.Context, request []byte) ([]byte, error) {
			number, _ := call.Value(numberKey{}).(int)
			return o.serve(call, ctx, number, method, request)
		})
	}
	serveUntilDone(ctx, listener, func(w http.ResponseWriter, r *http.Request) {
		text, _, _ := strings.Cut(r.URL.Path[1:], "/")
		number, _ := strconv.Atoi(text) // copier.call wrote it.
		http.StripPrefix("/"+text, methods.Mux).ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), numberKey{}, number)))
	})
	return nil
}

// serve answers one copy's call. The original's own runs in the row's context, since other copies may wait for it.
func (o *originals) serve(ctx, row context.Context, number int, method string, request []byte) ([]byte, error) {
	from, priority, began := o.originalOf(number), schedule.PriorityOf(ctx), time.Now()
	request, err := from.readdress(method, request)
	if err != nil {
		return nil, err
	}
	reply := o.replyTo(schedule.With(row, priority), from, method, request)
	select {
	case <-reply.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if reply.err == nil && reply.cost > 0 {
		o.compute(ctx, number, reply, time.Since(began))
	}
	if !reply.hasName {
		return reply.body, reply.err
	}
	return bytes.ReplaceAll(reply.body, []byte(fleet.HostName(from.host)), []byte(fleet.HostName(firstCopy+number))), nil
}

// message is a request or a reply, with the value of each field as it came.
type message map[string]cbor.RawMessage

// inOrder encodes equal messages alike. The options are valid.
var inOrder, _ = cbor.CanonicalEncOptions().EncMode()

// readdress returns a copy's request as one for the original, which is the same for all its copies.
func (a *original) readdress(method string, request []byte) ([]byte, error) {
	if method == pull.AgentPrepare.Name {
		return request, nil
	}
	var fields message
	if err := wire.Decoder.Unmarshal(request, &fields); err != nil {
		return nil, err
	}
	own := map[string]any{}
	for name, value := range fields {
		own[name] = value
	}
	source := plan.Source("host=" + fleet.HostName(a.host))
	own["Sources"] = []plan.Source{source}
	if method != pull.AgentMeasure.Name {
		own["Agent"], own["Sources"] = a.peer.ID, []pull.Needed{{Source: source}}
		delete(own, "Cut")
	}
	return inOrder.Marshal(own)
}

// withField adds a field to a message that lacks it, and has under 23, without decoding the others.
func withField(reply []byte, name string, value any) ([]byte, error) {
	field, err := wire.Marshal(map[string]any{name: value})
	if err != nil {
		return nil, err
	}
	reply[0]++ // It is the number of fields.
	return append(reply, field[1:]...), nil
}

// replyTo starts the original's call, unless an equal one has been made. A failure is not kept.
func (o *originals) replyTo(ctx context.Context, from *original, method string, request []byte) *sharedReply {
	key := replyKey{from.host, sha256.Sum256(request)}
	o.mu.Lock()
	defer o.mu.Unlock()
	reply := o.replies[key]
	if reply == nil {
		reply = &sharedReply{done: make(chan struct{})}
		o.replies[key] = reply
		go func() {
			defer close(reply.done)
			reply.err = o.ask(ctx, from, method, request, reply)
			if reply.err != nil {
				o.mu.Lock()
				defer o.mu.Unlock()
				delete(o.replies, key)
			}
		}()
	}
	reply.used = time.Now()
	return reply
}

func (o *originals) forgetReplies(ctx context.Context) {
	for await.Sleep(ctx, keepReplies/4) {
		o.mu.Lock()
		maps.DeleteFunc(o.replies, func(_ replyKey, r *sharedReply) bool { return time.Since(r.used) > keepReplies })
		o.mu.Unlock()
	}
}

// ask fills in a reply.
func (o *originals) ask(ctx context.Context, from *original, method string, request []byte, reply *sharedReply) (err error) {
	call := func() ([]byte, error) {
		return o.links.RoundTrip(ctx, from.peer, method, request)
	}
	if !slices.Contains(panesMethods, method) {
		reply.body, err = call()
		return err
	}
	if err := o.awaitSamples(ctx, from, request); err != nil {
		return err
	}
	var body []byte
	if schedule.PriorityOf(ctx).Newest() {
		body, err = call()
	} else {
		body, reply.cost, err = from.timed(call)
	}
	if err != nil {
		return err
	}
	var fields message
	if err := wire.Decoder.Unmarshal(body, &fields); err != nil {
		return err
	}
	if fields["Declined"] != nil {
		return wire.Errorf(wire.NotReady, "the original %s declines its host", from.peer.ID)
	}
	delete(fields, copiesField)
	reply.body, err = wire.Marshal(fields)
	reply.hasName = bytes.Contains(reply.body, []byte(fleet.HostName(from.host)))
	return err
}

// timed returns the processor time that the agent takes over a call.
func (a *original) timed(call func() ([]byte, error)) ([]byte, time.Duration, error) {
	a.timing.Lock()
	defer a.timing.Unlock()
	before, early := processorTime(a.pid)
	body, err := call()
	after, late := processorTime(a.pid)
	return body, after - before, errors.Join(err, early, late)
}

// awaitSamples returns once the original has every sample that a request's panes depend on. So its reply holds for good.
func (o *originals) awaitSamples(ctx context.Context, from *original, body []byte) error {
	var request pull.PanesRequest
	if err := wire.Decoder.Unmarshal(body, &request); err != nil {
		return err
	}
	var newest int64
	for _, want := range slices.Concat(request.Wants, slices.Concat(request.Along...)) {
		newest = max(newest, want.Span.To)
	}
	for !o.writer.HasWritten(from.host, newest) {
		if !await.Sleep(ctx, 50*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

// compute has a copy spend the time of a reply, for which it has waited already.
func (o *originals) compute(ctx context.Context, number int, reply *sharedReply, waited time.Duration) {
	region, cost := number/o.shape.simulated(), reply.cost
	if region > 0 && region == o.shape.regions-1 {
		cost = time.Duration(slowerBy * float64(cost))
	}
	takes := o.cores[region].reserve(cost)
	await.Sleep(ctx, takes)
	o.mu.Lock()
	defer o.mu.Unlock()
	w, priority := &o.work, schedule.PriorityOf(ctx)
	w.computed[region] += cost.Seconds()
	w.forCores, w.forOriginals, w.bytes = w.forCores+(takes-cost).Seconds(), w.forOriginals+waited.Seconds(), w.bytes+float64(len(reply.body))
	if w.lastEnded[priority] == nil {
		w.lastEnded[priority] = map[int]float64{}
	}
	w.lastEnded[priority][number] = unixSeconds(time.Now())
}

// done returns the work so far. The receiver may be nil.
func (o *originals) done() copiesWork {
	if o == nil {
		return copiesWork{}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	w := o.work
	w.computed, w.lastEnded = slices.Clone(w.computed), maps.Clone(w.lastEnded)
	for priority, ended := range w.lastEnded {
		w.lastEnded[priority] = maps.Clone(ended)
	}
	return w
}

// sharedCores stand for those of a machine with many agents. They do work in order of arrival, and use no real processor.
type sharedCores struct {
	count float64

	mu     sync.Mutex
	freeAt time.Time
}

// reserve returns how long from now some work will take, with its wait. No work runs on more than one core.
func (c *sharedCores) reserve(cost time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	takes := max(0, c.freeAt.Sub(now)) + time.Duration(float64(cost)/c.count)
	c.freeAt = now.Add(takes)
	return max(takes, cost)
}
