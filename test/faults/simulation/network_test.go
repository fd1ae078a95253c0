package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

var (
	errReset   = errors.New("connection reset")
	errRefused = wire.Errorf(wire.Unavailable, "refused by the story")
)

// network carries calls. The fate of each follows from the seed, its ends, its contents and the time it was
// sent, and never from the order in which goroutines happened to run. Each is delivered at its own nanosecond.
type network struct {
	seed uint64

	mu sync.Mutex
	// lives has the running process at each address.
	lives  map[string]*life
	paused map[string]bool
	cut    map[[2]string]bool
	// blocked has the callers and callees whose requests are held. A cut holds replies too.
	blocked map[[2]string]bool
	// rough is the share of messages that are lost, repeated or held back.
	rough float64
	// roughBucket is that share of the requests to a bucket. fullBucket fails the writes to a folder.
	roughBucket float64
	// bucketDelay, if set, is added to each request to a bucket.
	bucketDelay func(buckettest.Request) time.Duration
	fullBucket  bool
	// slow has the nodes that are alive, but take their time.
	slow map[string]slowness
	// script, unless nil, may meddle with each call.
	script func(message) fate
	// log, unless nil, gets each call as it ends.
	log *slog.Logger
	// trace, unless nil, gets a line for each call.
	trace []string
}

// slowness is how long a node takes for a call: between half of most, and most.
type slowness struct {
	most time.Duration
	// pings are slow too, as on a machine that is starved. Otherwise only work is, as with a slow disk.
	pings bool
}

type message struct {
	from, to, method string
	body             []byte
	priority         schedule.Priority
}

// is reports whether the call is of a method, in any version.
func (m message) is(method string) bool { return strings.TrimRight(m.method, "0123456789") == method }

// fate is what a script does to a call. The zero value leaves it alone.
type fate struct {
	// delay holds the request back.
	delay time.Duration
	// loseRequest and loseReply reset the connection before the call takes effect, or after.
	loseRequest, loseReply bool
	// refuse has the callee answer that it is unavailable.
	refuse bool
	// holdRequest and holdReply keep the request or the reply until they are closed.
	holdRequest, holdReply <-chan struct{}
	// midReply runs once the caller has the start of a reply that is sent in parts.
	midReply func()
}

// life is one run of one node, from its start to its crash.
type life struct {
	net *network
	// id is its machine's, and identity what its certificate says. They differ for a clone.
	id       string
	identity wire.Identity
	// disk is the one that an agent runs on.
	disk *memdisk.Disk
	// mux has the routes of a raw node, and skew is the error of its clock.
	skew     *atomic.Int64
	mux      http.ServeMux
	ctx      context.Context
	end      context.CancelFunc
	handlers sync.Map
	// processor is nil unless work takes time.
	processor *processor
}

func (l *life) Serve(method string, handler wire.Handler) { l.handlers.Store(method, handler) }

func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *network) dice(from, to, method string, body []byte) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(from + "|" + to + "|" + method))
	return rand.New(rand.NewPCG(n.seed^h.Sum64(), digest(body)+uint64(time.Now().UnixNano())))
}

// digest ignores order, since CBOR writes a map's keys in any.
func digest(body []byte) (sum uint64) {
	for _, b := range body {
		sum += (uint64(b) + 1) * (uint64(b) + 7919) * 0x9e3779b97f4a7c15
	}
	return sum
}

// travel takes one message across, and reports whether it arrived. It is held while the link is cut or an
// end is paused, as TCP would hold it.
func (n *network) travel(ctx context.Context, dice *rand.Rand, from, to string) bool {
	n.mu.Lock()
	rough := n.rough
	n.mu.Unlock()
	delay := time.Duration(dice.Int64N(int64(20 * time.Millisecond)))
	if dice.Float64() < rough {
		delay += time.Duration(dice.Int64N(int64(6 * time.Second)))
	}
	for await.Sleep(ctx, delay) {
		n.mu.Lock()
		held := n.cut[[2]string{from, to}] || n.paused[from] || n.paused[to]
		n.mu.Unlock()
		if !held {
			return dice.Float64() >= rough
		}
		delay = time.Duration(dice.Int64N(int64(2 * time.Second)))
	}
	return false
}

// admitted waits while calls from one node to another are blocked, and reports whether that ended in time.
func (n *network) admitted(ctx context.Context, from, to string) bool {
	for {
		n.mu.Lock()
		blocked := n.blocked[[2]string{from, to}]
		n.mu.Unlock()
		if !blocked {
			return true
		}
		if !await.Sleep(ctx, time.Second) {
			return false
		}
	}
}

// call runs serve at the far end. A request can take effect after its caller has given up or crashed, and twice.
func (l *life) call(ctx context.Context, to, method string, body []byte, serve func(context.Context, *life) ([]byte, error)) (reply []byte, err error) {
	if l.ctx.Err() != nil {
		return nil, errReset
	}
	n := l.net
	if n.log != nil {
		began := time.Now()
		defer func() {
			n.log.Info("CALL", "from", l.id, "to", to, "method", method, "took", time.Since(began), "bytes", len(reply), "err", err)
		}()
	}
	dice := n.dice(l.id, to, method, body)
	type outcome struct {
		reply []byte
		err   error
	}
	var scripted fate
	n.change(func() {
		if n.script != nil {
			scripted = n.script(message{l.id, to, method, body, schedule.PriorityOf(ctx)})
		}
	})
	if scripted.refuse {
		serve = func(context.Context, *life) ([]byte, error) { return nil, errRefused }
	}
	stated := http.Header{}
	schedule.Send(ctx, stated)
	outcomes := make(chan outcome, 2)
	hungUp, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	deliver := func(dice *rand.Rand) {
		// A message outlives its sender by half a minute at most.
		flying, land := context.WithCancel(context.Background())
		defer land()
		defer context.AfterFunc(hungUp, func() {
			await.Sleep(flying, 30*time.Second)
			land()
		})()
		if scripted.holdRequest != nil {
			select {
			case <-scripted.holdRequest:
			case <-flying.Done():
			}
		}
		arrived := await.Sleep(flying, scripted.delay) && n.admitted(flying, l.id, to) && n.travel(flying, dice, l.id, to) && !scripted.loseRequest
		n.mu.Lock()
		callee, slow := n.lives[to], n.slow[to]
		n.mu.Unlock()
		out := outcome{err: errReset}
		if arrived && callee != nil {
			serving, stop := context.WithCancel(callee.ctx)
			defer stop()
			serving, expire := schedule.Receive(serving, stated)
			defer expire()
			defer context.AfterFunc(hungUp, func() {
				await.Sleep(serving, time.Millisecond)
				stop()
			})()
			// Part of the time passes before the call takes effect, and the rest after.
			var before, after time.Duration
			if slow.most > 0 && (slow.pings || !strings.HasSuffix(method, wire.Ping.Name)) {
				takes := slow.most - upTo(dice, slow.most/2)
				before = upTo(dice, takes)
				after = takes - before
			}
			if !await.Sleep(callee.ctx, before) {
				outcomes <- out
				return
			}
			charged := callee.processor.charge(serving, callee.identity.Role, method, body)
			var start []byte
			reply, err := serve(wire.WithAhead(charged, func(part []byte) error { start = append(start, part...); return nil }), callee)
			if start != nil {
				reply = append(start, reply...)
				if n.travel(hungUp, dice, to, l.id) {
					wire.Progress(ctx)
				}
				if scripted.midReply != nil {
					scripted.midReply()
				}
				await.Sleep(serving, time.Millisecond)
			}
			await.Sleep(serving, after)
			if scripted.holdReply != nil {
				select {
				case <-scripted.holdReply:
				case <-hungUp.Done():
				}
			}
			if callee.ctx.Err() == nil && !scripted.loseReply && n.travel(hungUp, dice, to, l.id) {
				out = (outcome{reply: reply})
				if err != nil {
					out.err = wire.ErrorOf(err)
				}
			}
		}
		outcomes <- out
	}
	n.mu.Lock()
	twice := dice.Float64() < n.rough
	if n.trace != nil {
		n.trace = append(n.trace, fmt.Sprint(time.Now().UnixNano(), " ", l.id, " ", to, " ", method, " ", len(body), " ", digest(body)))
	}
	n.mu.Unlock()
	if twice {
		go deliver(rand.New(rand.NewPCG(dice.Uint64(), 1)))
	}
	go deliver(dice)
	select {
	case out := <-outcomes:
		return out.reply, out.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-l.ctx.Done():
		return nil, errReset
	}
}

// RoundTrip implements wire.Transport. A node's URL is its address.
func (l *life) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	return l.call(ctx, to.URL, method, request, func(ctx context.Context, callee *life) ([]byte, error) {
		handler, ok := callee.handlers.Load(method)
		if !ok {
			return nil, errors.New("starting")
		}
		if to.ID != "" && to.ID != callee.identity.ID {
			return nil, errors.New("the certificate is another node's")
		}
		return handler.(wire.Handler)(wire.WithCaller(ctx, l.identity), request)
	})
}

// dialer carries a node's HTTP requests to the raw nodes, each as one call.
type dialer struct{ from *life }

// response is an HTTP response on its way.
type response struct {
	Status          int
	Header, Trailer http.Header
	Body            []byte
}

// RoundTrip implements http.RoundTripper.
func (d dialer) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	method := strings.TrimPrefix(r.URL.Path, "/peer/v2/")
	reply, err := d.from.call(r.Context(), r.URL.Host, method, body, func(ctx context.Context, callee *life) ([]byte, error) {
		request := r.Clone(wire.WithCaller(ctx, d.from.identity))
		request.Body = io.NopCloser(bytes.NewReader(body))
		return callee.serveHTTP(request)
	})
	if err != nil && err.Error() == errRefused.Message {
		return nil, err
	}
	if err != nil {
		return nil, errors.Join(errReset, r.Context().Err()) // A wire.Error would pass for the node's own answer.
	}
	var got response
	err = wire.Decoder.Unmarshal(reply, &got)
	return &http.Response{
		StatusCode: got.Status, Header: got.Header, Trailer: got.Trailer,
		Body: io.NopCloser(bytes.NewReader(got.Body)), ContentLength: int64(len(got.Body)),
	}, err
}

func (l *life) serveHTTP(r *http.Request) (_ []byte, err error) {
	defer func() {
		cause := recover()
		if cause == any(http.ErrAbortHandler) {
			err = errReset
		} else if cause != nil {
			panic(cause)
		}
	}()
	recorder := httptest.NewRecorder()
	l.mux.ServeHTTP(recorder, r)
	result := recorder.Result()
	defer result.Body.Close()
	body := recorder.Body.Bytes()
	if skew := time.Duration(l.skew.Load()); skew != 0 && result.StatusCode == http.StatusOK && strings.HasSuffix(r.URL.Path, storeapi.Head.Name) {
		body, err = skewHead(body, skew)
	}
	encoded, encodeErr := cbor.Marshal(response{result.StatusCode, result.Header, result.Trailer, body})
	return encoded, cmp.Or(err, encodeErr)
}

// skewHead changes the time that a head states. A raw node itself takes no clock but the process's.
func skewHead(encoded []byte, skew time.Duration) ([]byte, error) {
	var head header.Head
	err := wire.Decoder.Unmarshal(encoded, &head)
	if err != nil {
		return nil, err
	}
	head.Clock += skew.Milliseconds()
	return cbor.Marshal(head)
}
