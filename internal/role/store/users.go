package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/api"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// serveUsers registers the Prometheus query API, Remote Read and Remote Write. Each covers all logs, whoever owns them.
func (n *Node) serveUsers(mux *http.ServeMux, registry prometheus.Registerer) {
	shown := n.unlessEmptied(replica.View(n.client))
	answerer := query.New(nil, shown, n.config.Query, registry)
	answerer.SetSecondClock(n.clocks.now)
	answerer.SetStoreSlack(n.client.Slack)
	answerer.Splits = n.client.KnownSplits
	queries := http.NewServeMux()
	api.Register(queries, answerer, n.metadataUnlessEmptied)
	api.RegisterCardinality(queries, answerer, n.client.Cardinality)
	mux.Handle("/api/v1/", notForAgents(queries))

	// These turns are not those of the logs' owners. A read holds one while it waits for them, and two nodes could otherwise wait for each other.
	reads := &userReads{store: shown, server: remoteread.Server{Turns: answerer.Scheduler.Processor, Log: n.env.Logger}}
	mux.Handle("POST /api/v1/read", notForAgents(reads))

	receiver := remotewrite.Handler(n.writeDirectly, remotewrite.Limits{WritePieces: n.writePiecesDirectly})
	registry.MustRegister(receiver)
	mux.Handle("/api/v1/write", wire.Only(remotewrite.OnlyDirect(receiver), wire.Admin))

	// An agent of an earlier release could take a 404 for bad data, and have its sender drop that.
	mux.HandleFunc("/terrace/v1/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this store has been upgraded; upgrade the node that calls it", http.StatusServiceUnavailable)
	})
}

func notForAgents(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, _ := wire.Caller(r.Context())
		if caller.Role == wire.Agent {
			http.Error(w, fmt.Sprintf("%s is not open to %s", r.URL.Path, caller), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (n *Node) writeDirectly(ctx context.Context, sent []series.Series) ([]series.Refusal, error) {
	return forReceiver(n.client.Append(ctx, storeapi.Write{Series: sent}))
}

func (n *Node) writePiecesDirectly(ctx context.Context, sent series.Pieces) ([]series.Refusal, error) {
	return forReceiver(n.client.AppendPieces(ctx, storeapi.Write{}, sent))
}

func forReceiver(appended storeapi.Appended, err error) ([]series.Refusal, error) {
	if wire.Is(err, wire.TooLarge) {
		return nil, remotewrite.TooLarge(err)
	}
	return appended.Refusals, err
}

// userReads serves Remote Read to programs outside the cluster.
type userReads struct {
	store  storage.Queryable
	server remoteread.Server
}

func (u *userReads) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	memory.HoldOf(r.Context()).Lower()
	request, err := remoteread.Decode(w, r)
	if err != nil {
		remoteread.Refuse(w, err)
		return
	}
	store := remoteread.AskingBothWays(u.store)
	if !remoteread.DespiteLoss(r) {
		store = gapless{store}
	}
	err = u.server.Answer(schedule.With(r.Context(), schedule.Query), w, request, remoteread.Chunked(store))
	if errors.Is(err, remoteread.ErrTooManySamples) {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// gapless refuses a read that would have a warning, which Remote Read cannot carry.
type gapless struct{ storage.Queryable }

func (g gapless) Querier(from, to int64) (storage.Querier, error) {
	q, err := g.Queryable.Querier(from, to)
	return gaplessQuerier{q}, err
}

type gaplessQuerier struct{ storage.Querier }

func (q gaplessQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return &gaplessSet{SeriesSet: q.Querier.Select(ctx, sorted, hints, matchers...)}
}

type gaplessSet struct {
	storage.SeriesSet
	checked bool
	refusal error
}

// Next looks for warnings once, when every log has begun its answer, and so has told of its gaps.
func (s *gaplessSet) Next() bool {
	more := s.refusal == nil && s.SeriesSet.Next()
	if !s.checked {
		s.checked = true
		warnings := s.Warnings().AsErrors()
		if len(warnings) > 0 {
			s.refusal = remoteread.CannotWarn(warnings[0])
		}
	}
	return more && s.refusal == nil
}

func (s *gaplessSet) Err() error { return cmp.Or(s.SeriesSet.Err(), s.refusal) }
