package rawclient

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const (
	// StampEvery is how often a store should be stamped again, so that finding its stamp takes a short read.
	StampEvery = 10 * time.Minute
	// recheckAfter is how long a check holds while nothing suggests that the store has changed.
	recheckAfter = 10 * time.Minute
	// routinePatience is how long a call waits for a check that only time has made due.
	routinePatience = 2 * time.Second
	// identityPrefix starts the writer of each stamp.
	identityPrefix = "@store/"
	// replacedPrefix starts the writer of each marker that names an identity whose nodes the store's cluster has taken over.
	replacedPrefix = "@replaced/"
)

// ErrOtherStore means that the store lacks the stamp of this cluster.
var ErrOtherStore = errors.New("it is not this cluster's raw store: it is empty, another cluster's, or listed as another ring than it was")

// Identity returns what the cluster's store is stamped with, or "" if the cluster has yet to choose.
// It may answer from memory, unless that answer has just been found wrong.
type Identity func(ctx context.Context, wrong bool) (string, error)

// Bind makes every call fail unless the store has the cluster's stamp, and shows what it has acknowledged.
// It is called before the client is used.
func (r *Remote) Bind(identity Identity) {
	for i, one := range r.stores() {
		one.guard.identity, one.guard.place = identity, fmt.Sprintf("%d-of-%d", i+1, len(r.stores()))
		one.guard.oneOfSeveral = r.rings != nil
	}
}

// Witness fails unless what a node has been told by the controller still stands. has looks for one marker of plan.CatalogWriter.
type Witness func(ctx context.Context, has func(context.Context, plan.Position) (bool, error)) error

// Consult makes the calls of a bound client depend on a witness, whenever the store may have been restored or the catalog abandoned.
// It is called before the client is used.
func (r *Remote) Consult(witness Witness) {
	for _, one := range r.stores() {
		one.guard.witness, one.guard.hasCatalog = witness, one == r.catalogStore()
	}
}

func (r *Remote) catalogStore() *Remote { return r.stores()[RingOf(r, plan.CatalogWriter)] }

// CatalogMarkers returns all the markers of plan.CatalogWriter, whether or not the store has the stamp.
func (r *Remote) CatalogMarkers(ctx context.Context) ([]Marker, error) {
	return readMarkers(unguarded(ctx), r.catalogStore().withMarkers(), plan.CatalogWriter, 0)
}

// Stamps returns every identity that the store is stamped with, in any ring.
func (r *Remote) Stamps(ctx context.Context) ([]string, error) {
	return identities(ctx, r.stores(), identityPrefix)
}

// MarkReplaced lists identities whose nodes the cluster has taken over, for a catalog that may follow the present one.
func (r *Remote) MarkReplaced(ctx context.Context, ids []string, at plan.Position) error {
	return r.eachStore(ctx, func(ctx context.Context, one *Remote) error {
		for _, id := range ids {
			if _, err := one.Write(ctx, nil, &Marker{Writer: replacedPrefix + id, Position: at, Changed: pane.Span{From: 1}}); err != nil {
				return err
			}
		}
		return nil
	})
}

// Replaced returns every identity that was given to MarkReplaced.
func (r *Remote) Replaced(ctx context.Context) ([]string, error) {
	return identities(ctx, r.stores(), replacedPrefix)
}

func identities(ctx context.Context, stores []*Remote, prefix string) (ids []string, _ error) {
	for _, one := range stores {
		found, err := readMatching(unguarded(ctx), one.withMarkers(), labels.MustNewMatcher(labels.MatchRegexp, writerLabel, prefix+".+"), 0)
		if err != nil {
			return nil, err
		}
		for writer := range found {
			id, _, _ := strings.Cut(strings.TrimPrefix(writer, prefix), "/")
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// stores returns the client of each ring, or r itself.
func (r *Remote) stores() (all []*Remote) {
	if r.rings == nil {
		return []*Remote{r}
	}
	for _, ring := range r.rings {
		all = append(all, ring.remote)
	}
	return all
}

// eachStore calls f for each ring, or for r itself, whether or not it has the stamp.
func (r *Remote) eachStore(ctx context.Context, f func(context.Context, *Remote) error) error {
	ctx = unguarded(ctx)
	if r.rings == nil {
		return f(ctx, r)
	}
	_, err := each(ctx, r.rings, func(ctx context.Context, ring *ring) (struct{}, error) { return struct{}{}, f(ctx, ring.remote) })
	return err
}

// Stamp marks a bound client's store as that of the cluster with an identity.
func (r *Remote) Stamp(ctx context.Context, id string, at plan.Position) error {
	return r.eachStore(ctx, func(ctx context.Context, one *Remote) error {
		_, err := one.Write(ctx, nil, &Marker{Writer: one.guard.writer(id), Position: at, Changed: pane.Span{From: 1}})
		return err
	})
}

// Stamped fails with ErrOtherStore unless a bound client's store has the stamp of an identity now.
func (r *Remote) Stamped(ctx context.Context, id string) error {
	return r.eachStore(ctx, func(ctx context.Context, one *Remote) error { return one.guard.stamped(ctx, id) })
}

// Address returns a digest of where the store is, which gives away no credential.
func (r *Remote) Address() string {
	digest := sha256.New()
	for _, one := range r.stores() {
		fmt.Fprintln(digest, one.guard.address)
	}
	return hex.EncodeToString(digest.Sum(nil)[:8])
}

// unguardedKey marks the context of the guard's own calls, which pass through it.
type unguardedKey struct{}

func unguarded(ctx context.Context) context.Context {
	return context.WithValue(ctx, unguardedKey{}, true)
}

// guard is the transport of a client. It withholds the answers of a store that lacks the cluster's stamp.
//
// A store cannot be swapped or reconfigured under an open connection, so a check holds until the client makes a new one.
// The check follows the answer that came over it: if it came first, the swap could fall between the two.
// A proxy keeps connections open, so its errors end a check too, and so do time and the signs in swap.go.
type guard struct {
	remote *Remote
	next   http.RoundTripper
	// address is where the store is, as it was given.
	address string
	// identity is nil in a client that is not bound, which checks nothing.
	identity Identity
	// witness is nil but in an agent's client, and hasCatalog set in that of the ring with the catalog's markers.
	witness    Witness
	hasCatalog bool
	// leader is nil but in a node's client of Terrace's own store.
	leader Leader
	// abandonSought is when lookForAbandon last found nothing wrong.
	abandonSought atomic.Int64
	// place tells the rings apart, so that a node which lists them in another order, or only one of them, is refused too.
	place        string
	oneOfSeveral bool
	// era counts the events after which the store may be another.
	era   atomic.Int64
	began atomic.Pointer[time.Time]

	// checking is held while the stamp is looked for, so that calls share one read.
	checking await.Gate
	mu       sync.Mutex
	// checks has the last one that passed, by host.
	checks map[string]check
	echoes echoes
	// stamp is the newest that was found, and run the last RunHeader.
	stamp Marker
	run   string
	// compared is that of the run which answered last, or nil.
	compared *comparison
}

// check is when something was last found right. The zero value is never.
type check struct {
	era int64
	at  time.Time
}

// spans reports whether the store cannot have been seen to change between the check and an era.
func (c check) spans(era int64) bool { return !c.at.IsZero() && c.era >= era }
func (c check) holds(era int64) bool { return c.spans(era) && time.Since(c.at) < recheckAfter }

// limit bounds the repeat of a check if it is routine.
func (c check) limit(ctx context.Context, era int64) (context.Context, context.CancelFunc) {
	if c.spans(era) && !c.holds(era) {
		return context.WithTimeout(ctx, routinePatience)
	}
	return ctx, func() {}
}

func newGuard() *guard { return &guard{checking: await.NewGate(1), checks: map[string]check{}} }

func (g *guard) newEra() {
	g.began.Store(new(time.Now()))
	g.era.Add(1)
}

// eraBegan needs an answer to have come, and so a connection to have been made.
func (g *guard) eraBegan() time.Time { return *g.began.Load() }

// dialing returns a dial function that starts an era with each connection.
func (g *guard) dialing(dialer *net.Dialer) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		g.newEra()
		return conn, err
	}
}

// protect puts the guard between a client and its transport.
func (g *guard) protect(r *Remote, cfg Config) {
	g.remote, g.next, g.address = r, r.client.Transport, cfg.URL+" "+cfg.Tenant
	r.guard, r.client.Transport = g, g
}

// RoundTrip implements http.RoundTripper.
func (g *guard) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, host := req.Context(), req.URL.Host
	if g.identity == nil || req.Method == http.MethodHead || ctx.Value(unguardedKey{}) != nil { // a HEAD is a ping
		return g.next.RoundTrip(req)
	}
	// Samples are not even sent to a store that has yet to pass.
	if g.last(host).at.IsZero() {
		if err := g.verify(ctx, host); err != nil {
			return nil, err
		}
	}
	resp, err := g.next.RoundTrip(req)
	switch {
	case err != nil, resp.StatusCode == http.StatusInternalServerError:
	case resp.StatusCode >= http.StatusBadGateway:
		g.newEra()
	default:
		g.noteRun(resp)
		if err = g.verify(ctx, host); err == nil {
			err = g.lookForAbandon(ctx)
		}
		if err == nil {
			err = g.refuseFormer(ctx, resp.Header.Get(RunHeader))
		}
		if err != nil {
			_ = resp.Body.Close()
			return nil, err
		}
	}
	return resp, err
}

func (g *guard) last(host string) check {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.checks[host]
}

// verify returns once the store is known to have had the stamp in the present era.
func (g *guard) verify(ctx context.Context, host string) error {
	era := g.era.Load()
	if g.last(host).holds(era) {
		return nil
	}
	if err := g.checking.Enter(ctx); err != nil {
		return err
	}
	defer g.checking.Leave()
	last := g.last(host)
	if last.holds(era) {
		return nil
	}
	ctx, cancel := last.limit(ctx, era)
	defer cancel()
	began := check{g.era.Load(), time.Now()}
	err := g.identify(ctx, false)
	if errors.Is(err, ErrOtherStore) && g.identify(ctx, true) == nil {
		err = nil // the operator has replaced the store
	}
	if err == nil && g.hasCatalog && !last.spans(era) {
		err = g.witness(ctx, g.hasCatalogMarker)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case errors.Is(err, ErrOtherStore):
		delete(g.checks, host)
		return fmt.Errorf("%w; check --raw-url, --raw-tenant and the store's disk", err)
	case err != nil && !last.spans(era):
		return fmt.Errorf("checking that it is this cluster's: %v", err) //nolint:errorlint // a status would pass for the answer to the call
	}
	// A routine check that cannot be made stops nothing, or a slow read path would stop writes.
	g.checks[host] = began
	return nil
}

func (g *guard) identify(ctx context.Context, wrong bool) error {
	id, err := g.identity(ctx, wrong)
	if err != nil || id == "" {
		return err
	}
	return g.stamped(unguarded(ctx), id)
}

func (g *guard) writer(id string) string { return identityPrefix + id + "/" + g.place }

// stamped looks for a recent stamp first, because a read of all time touches every block that the store has.
func (g *guard) stamped(ctx context.Context, id string) error {
	for _, after := range []int64{time.Now().Add(-3 * StampEvery).UnixMilli(), 0} {
		stamps, err := readMarkers(ctx, g.remote.withMarkers(), g.writer(id), plan.Position(after))
		if err != nil {
			return err
		} else if len(stamps) > 0 {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.stamp = stamps[len(stamps)-1]
			return nil
		}
	}
	return ErrOtherStore
}

func (g *guard) hasCatalogMarker(ctx context.Context, at plan.Position) (bool, error) {
	return g.hasMarker(ctx, plan.CatalogWriter, at)
}

func (g *guard) hasMarker(ctx context.Context, writer string, at plan.Position) (bool, error) {
	only := storage.QueryableFunc(func(int64, int64) (storage.Querier, error) {
		return g.remote.withMarkers().Querier(int64(at), int64(at))
	})
	markers, err := readMarkers(unguarded(ctx), only, writer, at-1)
	return HasMarker(markers, at), err
}
