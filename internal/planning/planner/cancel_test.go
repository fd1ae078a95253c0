package planner

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestTermsThatCancelFallTheSameWayOnEveryPath(t *testing.T) {
	xfail.Always(t, "a sum whose terms cancel is compared with zero by its last digit")
	term := func(host, name string, v float64) rawclient.Series {
		return rawclient.Series{Labels: labels.FromStrings("__name__", "x", "host", host, "term", name), Samples: []rawclient.Sample{{T: hour, F: v}}}
	}
	c, planned := newRig(t, []rawclient.Series{term("a", "1", 0.1), term("a", "2", 0.2), term("b", "3", -0.30000000000000004)}, hour), exprs(`sum(x)`)
	planned[0].History = minute
	p := Plan(planned, laptop(), Measured{}, nil).Plan
	p.SetGeneration(1)
	engine := c.run(p)
	ask := func(origin query.Origin) map[string]float64 {
		answer, err := engine.Query(t.Context(), query.Request{Query: `sum(x) < bool 0`, Start: hour, End: hour, Step: minute, MaxLag: time.Minute, Origin: origin})
		require.NoError(t, err)
		defer answer.Close()
		return pointsOf(answer.Value)
	}
	require.Equal(t, ask(query.FromRaw), ask(query.FromSummary))
}
