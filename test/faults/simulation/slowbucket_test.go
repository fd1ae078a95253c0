package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestASlowBucketOnlyCostsTime(t *testing.T) {
	for kind, isSlow := range map[string]func(buckettest.Request) bool{
		"all":      func(buckettest.Request) bool { return true },
		"writes":   buckettest.Request.Writes,
		"reads":    func(r buckettest.Request) bool { return r.Op == buckettest.Get },
		"listings": func(r buckettest.Request) bool { return r.Op == buckettest.List },
	} {
		for _, delay := range []time.Duration{100 * time.Millisecond, 1500 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprint(kind, " ", delay), func(t *testing.T) {
				if kind != "all" || delay < 5*time.Second {
					longtest.Skip(t)
				}
				tellOn(t, inBucket, func(s *story) {
					s.useSlowBucket(func(r buckettest.Request) time.Duration {
						if isSlow(r) {
							return delay
						}
						return 0
					})
				})
			})
		}
	}
}

// useSlowBucket gives the nodes two minutes to learn the bucket's pace. After that no request may fail.
func (s *story) useSlowBucket(delay func(buckettest.Request) time.Duration) {
	s.patience = time.Minute
	defer s.clients.Wait()
	writing, stop := context.WithCancel(s.ctx)
	defer stop()
	for host := range 2 * hostsPerUnit {
		s.clients.Go(func() {
			for await.Sleep(writing, 15*time.Second) {
				_ = s.write(s.all("agent")[host%2], []sample{{host, time.Now().UnixMilli() / interval * interval}}, nil)
			}
		})
	}
	time.Sleep(time.Minute)
	s.net.change(func() { s.net.bucketDelay = delay })
	// Commands reach the controllers through an engine, which keeps calling the store.
	controllers := s.controllers(s.client)
	controllers.BelongTo(s.admin)
	s.clients.Go(func() {
		for await.Sleep(writing, 5*time.Second) {
			_, _ = s.admin.Heads(writing)
		}
	})
	time.Sleep(2 * time.Minute)

	leaders := map[string]bool{}
	for round := range 3 {
		status, err := controlapi.Ask(s.ctx, controllers, admin.StatusMethod, wire.Empty{})
		require.NoError(s.t, err)
		leaders[status.Leader] = true
		for _, problem := range status.Problems {
			assert.NotRegexp(s.t, "store|raw|leader", problem.Code, problem)
		}
		request := admin.PlanRequest{Owner: fmt.Sprint("team-", round), Queries: []plan.Query{{Name: "q", Expr: fmt.Sprintf("sum(absent_%d)", round)}}}
		_, err = controlapi.Ask(s.ctx, controllers, admin.InstallMethod, request)
		assert.NoError(s.t, err)
		for _, engine := range s.all("engine") {
			assert.NoError(s.t, s.askRecent(engine, query.FromStore))
			assert.NoError(s.t, s.askRecent(engine, ""))
		}
		other := series.Series{Labels: labels.FromStrings("__name__", "other", "host", "other"), Samples: []series.Sample{{T: time.Now().UnixMilli()}}}
		assert.NoError(s.t, s.write(s.all("agent")[0], nil, []series.Series{other}))
	}
	assert.Len(s.t, leaders, 1)
}
