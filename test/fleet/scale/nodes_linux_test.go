package scale

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	// history is how long the played engines take to build a generation.
	history = 10 * time.Second
)

// players are the aggregators, engines and agents. Their clients and followers are real, and the rest is made up.
type players struct {
	*site
	// sizes is what each aggregator measures.
	sizes func(rank int) []summary.Size

	refreshes, followed tally

	mu sync.Mutex
	// written has the agents of the sources that the store has put in each shard, and late those of them that are late.
	written map[int][]string
	late    map[int][]string
}

func (p *players) follow(of seat) *catalog.Follower {
	dir := filepath.Join(p.dir, of.ID)
	require.NoError(p, os.Mkdir(dir, 0o750))
	return catalog.NewFollower(p.client(of, &p.followed), p.raw(of), statefile.File[catalog.State](dir+"/catalog"), slog.New(slog.DiscardHandler))
}

func (p *players) aggregator(ctx context.Context, of seat) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(p, err)
	peers := wire.HTTPServer{Mux: http.NewServeMux()}
	pull.ShardMeasure.Handle(peers, func(ctx context.Context, r pull.ShardMeasureRequest) (pull.MeasureReply, error) {
		await.Sleep(ctx, 2*of.RoundTrip)
		if sizes := p.sizes(of.Rank); len(sizes) == len(r.Summaries) {
			return pull.MeasureReply{Sizes: sizes}, nil
		}
		return pull.MeasureReply{Sizes: make([]summary.Size, len(r.Summaries))}, nil
	})
	pull.ShardPrepare.Handle(peers, func(ctx context.Context, _ pull.ShardPrepareRequest) (wire.Empty, error) {
		await.Sleep(ctx, 2*of.RoundTrip)
		return wire.Empty{}, nil
	})
	server := &http.Server{Handler: peers.Mux, ReadHeaderTimeout: time.Minute}
	defer server.Close()
	go func() { _ = server.Serve(tls.NewListener(listener, p.credential(of).Server())) }()

	self := plan.Node{ID: of.ID, Tier: plan.Aggregator, Region: of.Region, URL: "https://" + listener.Addr().String(), Budget: planner.DefaultAggregatorMemory}
	follower := p.follow(of)
	follower.Run(ctx, func() controlapi.NodeReport {
		state, report := follower.State(), controlapi.NodeReport{Node: self}
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, shard := range state.Catalog.Shards {
			if len(shard.Aggregators) > 0 && shard.Aggregators[0] == of.ID {
				report.Shards = append(report.Shards, controlapi.ShardReport{Shard: shard.ID, Agents: p.written[shard.ID], Late: p.late[shard.ID]})
			}
		}
		return report
	}, func(catalog.State) {})
}

// engine also times a current read of the catalog each second.
func (p *players) engine(ctx context.Context, of seat) {
	self := plan.Node{ID: of.ID, Tier: plan.Engine, URL: of.ID, Budget: planner.DefaultEngineMemory}
	follower := p.follow(of)
	var rounds sync.WaitGroup
	defer rounds.Wait()
	rounds.Go(func() {
		for await.Sleep(ctx, time.Second) {
			began := time.Now()
			_, err := follower.Refresh(ctx)
			p.refreshes.add(time.Since(began), 0, err)
		}
	})
	seen := map[uint64]time.Time{}
	follower.Run(ctx, func() controlapi.NodeReport {
		report := controlapi.NodeReport{Node: self}
		for number, installed := range follower.State().Plans {
			if seen[number].IsZero() {
				seen[number] = time.Now()
			}
			g := controlapi.GenerationReport{Generation: number, ID: installed.ID}
			for _, s := range installed.Summaries {
				if slices.Contains(s.Engines, of.ID) {
					g.Summaries = append(g.Summaries, controlapi.SummaryReport{Key: s.Key, Ready: time.Since(seen[number]) > history})
				}
			}
			report.Generations = append(report.Generations, g)
		}
		return report
	}, func(catalog.State) {})
}
