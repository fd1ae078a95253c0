// Package raw is the embedded raw store: Prometheus's TSDB, made to keep every sample that it acknowledges.
//
// The TSDB syncs its logs only when a segment ends, does not notice a conflict between out-of-order
// samples, and recovers from a crash on a best-effort basis. This package closes those three gaps.
package raw

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/serve/api"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const defaultRetention = plan.DefaultRetention * time.Millisecond

// Config is the raw role's settings. A zero field means its default.
type Config struct {
	Retention time.Duration `help:"How long samples are kept (default 35d)."`
	Query     query.Limits  `embed:""`
}

// Run serves Remote Write, Remote Read and the Prometheus query API until ctx ends.
func Run(ctx context.Context, n *node.Node, cfg Config) error {
	retention := cmp.Or(cfg.Retention, defaultRetention)
	if retention < oldest {
		return fmt.Errorf("--retention is %v, but writes are accepted back to %v: set it to that or more", retention, oldest)
	}
	direct, err := serveDirectList(n)
	if err != nil {
		return err
	}
	horizon := nextHorizon(n.Dir, retention, time.Now())
	unsaved := horizonFile(n.Dir).Save(horizon)
	s, err := openStore(n.Dir, retention, n.Log)
	if err != nil {
		return err
	}
	s.own.direct = direct
	if err := s.own.listAdded(ctx); err != nil {
		return errors.Join(err, s.lock.Release())
	}
	if unsaved != nil && horizonFile(n.Dir).Save(horizon) != nil { // opening may have freed a full disk
		n.Log.Warn("Cannot record the retention", "err", unsaved)
	}
	n.Public.Handle("GET "+rawclient.DeletedPath, horizon)
	s.account = n.Memory
	receiver := remotewrite.Handler(direct.noting(func(ctx context.Context, series []rawclient.Series) ([]rawclient.Refusal, error) {
		return s.write(ctx, series, nil)
	}), remotewrite.Limits{})
	n.Metrics.MustRegister(receiver, s.syncSeconds, tsdbMetrics{s}, node.Gauge("terrace_raw_disk_room_bytes",
		"Free space less the reserve. At 0 the store refuses writes.", s.room))
	standing := &standing{store: s, blocks: s.own, started: time.Now()}
	if standing.origin, err = durable.OriginOf(n.Dir); err != nil {
		n.Log.Warn("Cannot tell the store's folder from a copy", "err", err)
	}
	standing.follows, _ = stoppedFile(n.Dir).Load() // a run that was killed has left that of an earlier one, or none
	n.Public.Handle("/api/v1/write", wire.Only(remotewrite.OnlyDirect(standing.announce(receiver)), wire.Admin))
	recent := &writers{}
	n.Public.Handle("GET "+rawclient.WritersPath, wire.Only(recent, wire.Controller))
	scopes := serveScopes(n)
	n.Public.Handle(rawclient.ForwardPath, wire.Only(standing.signed(ownMarkers(receiver.Forwarded(scopes.learning(recent.noting(s.forward))))), wire.Agent, wire.Controller))
	answerer := query.New(nil, users{replica.View(rawclient.HideMarkers(s)), s}, cfg.Query, n.Metrics)
	answerer.Losses = standing.losses
	n.Public.HandleFunc("GET "+rawclient.StandingPath, standing.serveStart)
	n.Public.Handle("PUT "+rawclient.StandingPath, wire.Only(http.HandlerFunc(standing.serveStanding), wire.Controller))
	reads := newReadHandler(s, answerer.Scheduler.Processor, n.Log)
	reads.vet = standing.vetRead
	n.Public.Handle("POST /api/v1/read", standing.signed(scopes.limit(standing.guard(reads))))
	n.Public.HandleFunc("GET "+rawclient.RetentionPath, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `{"data": %d}`, retention.Milliseconds())
	})
	n.Public.Handle("POST "+rawclient.SizePath, notForAgents(http.HandlerFunc(s.serveSize)))
	queries := http.NewServeMux()
	api.Register(queries, answerer, s.families.get)
	n.Public.Handle("/api/v1/", standing.signed(notForAgents(standing.guard(s.clock.dated(queries)))))
	opened := func() {
		if err := standing.countUnmarked(ctx); err != nil && !errors.Is(err, errStarting) {
			n.Log.Warn("Cannot tell whether the store has samples from before its cluster", "err", err)
		}
		n.SetReady(s.ready)
	}
	if err := s.run(ctx, opened); err != nil {
		return err
	}
	if err := stoppedFile(n.Dir).Save(standing.started.UnixMilli()); err != nil {
		n.Log.Warn("Cannot record that the store has stopped cleanly", "err", err)
	}
	return nil
}
