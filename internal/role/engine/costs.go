package engine

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/engine/meter"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
)

// secondsMethod returns meter.Meter.Recent.
var secondsMethod = wire.Method[wire.Empty, map[string]admin.Seconds]{Name: "engine/seconds"}

// secondsTimeout is how long a list of costs waits for another engine.
const secondsTimeout = 3 * time.Second

// startMeter has every query from now on charged to its owners. It must be called before any query.
func (e *Engine) startMeter(n *node.Node) *meter.Meter {
	m := meter.New()
	n.Metrics.MustRegister(m)
	e.Queries.Spent = func(ctx context.Context, text string, took time.Duration) {
		if owner, isRule := ruler.OwnerOf(schedule.ClientOf(ctx)); isRule {
			m.ChargeRule(owner, took)
		} else {
			m.ChargeQuery(text, took)
		}
	}
	secondsMethod.Handle(n.Peers, func(context.Context, wire.Empty) (map[string]admin.Seconds, error) { return m.Recent(), nil })
	return m
}

// followQueries gives a meter each owner's queries as they change, until ctx ends.
func (e *Engine) followQueries(ctx context.Context, m *meter.Meter) {
	changed := func(kept controlapi.Kept) {
		owned, err := controlapi.Decode[controlapi.Owned](kept.Owned)
		if err != nil {
			e.log.Error("an install cannot be read, so requests are charged as before it", "owner", kept.Owner, "err", err)
			return
		}
		m.Install(kept.Owner, owned.Queries)
	}
	e.followInstalls(ctx, changed, m.Forget)
}

// addSeconds adds what every engine has lately spent to some costs.
func (e *Engine) addSeconds(ctx context.Context, own *meter.Meter, costs *admin.Costs) {
	ctx, cancel := context.WithTimeout(ctx, secondsTimeout)
	defer cancel()
	peers := e.peerEngines()
	replies, failures := make([]map[string]admin.Seconds, len(peers)), make([]error, len(peers))
	var calls sync.WaitGroup
	for i, peer := range peers {
		calls.Go(func() { replies[i], failures[i] = secondsMethod.Call(ctx, e.peers, peer, wire.Empty{}) })
	}
	calls.Wait()
	for _, reply := range append(replies, own.Recent()) {
		for owner, seconds := range reply {
			costs.Add(owner, admin.Cost{Seconds: seconds})
		}
	}
	for i, err := range failures {
		if err != nil {
			costs.Missing = append(costs.Missing, fmt.Sprintf("The seconds of %s are left out: %v.", peers[i].ID, err))
		}
	}
}
