package raw

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	// scopeLife is how long a scope is used without asking again. An older one serves only while no controller answers.
	scopeLife = 10 * time.Minute
	// scopeTimeout is less than an agent waits for a read.
	scopeTimeout = 3 * time.Second
)

var (
	errUnclaimed = errors.New("an agent may read only the sources that it has claimed")
	errNoScope   = errors.New("the raw store cannot learn which sources this agent may read; let it reach the controllers' peer ports")
	// withheld stands for whatever series an agent's probe has found. It probes before it claims, and needs only to know of any.
	withheld = labels.FromStrings(model.MetricNameLabel, rawclient.ReservedPrefix+"_withheld")
)

// scopes keeps an agent's key, which lies on a monitored host, from reading the samples of sources that the agent has not claimed.
type scopes struct {
	transport wire.Transport
	file      statefile.File[[]string]
	known     *lru.Cache[string, datedScope]
	// ahead paces the calls that no read waits for, which a whole fleet causes after a start.
	ahead *rate.Limiter

	mu sync.Mutex
	// controller is nil until a leader has first given its address, which those of earlier releases do not.
	controller *controlapi.Client
}

type datedScope struct {
	controlapi.Scope
	at time.Time
}

func serveScopes(n *node.Node) *scopes {
	s := &scopes{transport: n.Transport, file: statefile.File[[]string](filepath.Join(n.Dir, "controllers"))}
	s.ahead = rate.NewLimiter(200, 200)
	s.known = lru.New[string, datedScope](int(max(n.Memory.Usage().Ceiling/64, 1<<20)))
	if urls, err := s.file.Load(); !errors.Is(err, fs.ErrNotExist) { // after damage, agents wait for the leader's next call
		s.controller = &controlapi.Client{Transport: n.Transport, URLs: urls}
	}
	n.Public.Handle("PUT "+rawclient.ControllersPath, wire.Only(http.HandlerFunc(s.serveControllers), wire.Controller))
	return s
}

func (s *scopes) serveControllers(w http.ResponseWriter, r *http.Request) {
	var urls []string
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&urls); err != nil || len(urls) == 0 {
		http.Error(w, "want a list of the controllers' addresses", http.StatusBadRequest)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.controller == nil || !slices.Equal(s.controller.URLs, urls) {
		s.controller = &controlapi.Client{Transport: s.transport, URLs: urls}
	}
	if saved, _ := s.file.Load(); !slices.Equal(saved, urls) {
		if err := s.file.Save(urls); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}
}

type readerKey struct{}

// limit gives an agent's Remote Read request its reader.
func (s *scopes) limit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), readerKey{}, s.readerFor(r.Context()))))
	})
}

// readerFor returns nil unless the caller is an agent whose reads are limited.
func (s *scopes) readerFor(ctx context.Context) *reader {
	caller, _ := wire.Caller(ctx)
	if caller.Role != wire.Agent {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.controller == nil {
		return nil
	}
	return &reader{known: s.known, controller: s.controller, agent: caller.ID}
}

type forwardFunc = func(context.Context, remotewrite.Forward) ([]rawclient.Refusal, error)

// learning asks for the scope of an agent that writes a source which is not known to be in it. An agent may go for days without
// reading, and the controllers may be down when it must.
func (s *scopes) learning(next forwardFunc) forwardFunc {
	return func(ctx context.Context, f remotewrite.Forward) ([]rawclient.Refusal, error) {
		if r := s.readerFor(ctx); r != nil {
			r.scope, _ = r.known.Get(r.agent)
			if slices.ContainsFunc(f.Series, func(s rawclient.Series) bool { return len(s.Samples) > 0 && !r.covers(s.Labels) }) && s.ahead.Allow() {
				go r.ask(context.Background())
			}
		}
		return next(ctx, f)
	}
}

// notForAgents leaves an agent only the metadata, by whose Date it reads the store's clock.
func notForAgents(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller, _ := wire.Caller(r.Context()); caller.Role == wire.Agent && r.URL.Path != "/api/v1/metadata" {
			http.Error(w, fmt.Sprintf("%s is not open to %s", r.URL.Path, caller), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// reader is one request of an agent. A nil one may read everything.
type reader struct {
	known      *lru.Cache[string, datedScope]
	controller *controlapi.Client
	agent      string

	scope datedScope
	// asked is set once the controller has been called for this request, and failure is why that failed.
	asked   bool
	failure error
}

func readerOf(ctx context.Context) *reader {
	r, _ := ctx.Value(readerKey{}).(*reader)
	return r
}

// shows reports whether a series that a selection has found belongs in its answer.
//
// An agent that looks for some series of one source uses a wider selector, so what else that finds is left out. But a selection
// that names an unclaimed source fails, since the agent would take an empty answer for all that the source has.
func (r *reader) shows(ctx context.Context, s selection, series labels.Labels) (bool, error) {
	if r == nil || s.forMarkers {
		return true, nil
	}
	if r.scope.at.IsZero() {
		r.scope, _ = r.known.Get(r.agent)
	}
	if !r.asked && (!r.covers(series) || time.Since(r.scope.at) > scopeLife) {
		r.ask(ctx)
	}
	if r.covers(series) {
		return true, nil
	} else if r.failure != nil {
		return false, fmt.Errorf("%w: %w", errNoScope, r.failure)
	}
	source := r.scope.SourceLabels.Of(series)
	name, _ := source.Label()
	if source == plan.Unlabelled || slices.ContainsFunc(s.matchers, func(m *labels.Matcher) bool { return m.Name == name }) {
		return false, errUnclaimed
	}
	return false, nil
}

func (r *reader) covers(series labels.Labels) bool {
	_, claimed := slices.BinarySearch(r.scope.Sources, r.scope.SourceLabels.Of(series))
	return claimed
}

func (r *reader) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, scopeTimeout)
	defer cancel()
	var scope controlapi.Scope
	scope, r.failure = controlapi.Ask(ctx, r.controller, controlapi.ScopeOf, r.agent)
	if r.asked = true; r.failure != nil {
		// Another request may have learnt more meanwhile.
		if known, ok := r.known.Get(r.agent); ok {
			r.scope = known
		}
		if scope = r.scope.Scope; r.scope.at.IsZero() {
			return
		}
	}
	// After a failure too the date moves, or each read would wait for a controller that is down.
	r.scope = datedScope{scope, time.Now()}
	bytes := 256
	for _, source := range scope.Sources {
		bytes += 32 + len(source)
	}
	r.known.Put(r.agent, r.scope, bytes)
}
