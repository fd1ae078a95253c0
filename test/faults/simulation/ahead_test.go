package simulation

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// fineWants returns the long ones of a call for the second pass.
func fineWants(wants []pull.Want) []pull.Want {
	return slices.DeleteFunc(slices.Clone(wants), func(want pull.Want) bool { return !isLong(want) || want.Coarse })
}

// No merge ends, so engines have no place for further pulls.
func TestShardsEvaluateAWholePassWhileItsMergesAreStuck(t *testing.T) {
	withRoots(t, func(s *story) {
		for host, agent := range s.all("agent") {
			s.writeOne(agent, sample{host, time.Now().Add(-24 * time.Hour).Truncate(time.Minute).UnixMilli()})
		}
		time.Sleep(time.Minute)
		var mu sync.Mutex
		evaluated := map[string]pane.Spans{}
		s.meddle(func(m message) fate {
			var request pull.PanesRequest
			if m.method == pull.AgentPanes.Name && wire.Decoder.Unmarshal(m.body, &request) == nil {
				mu.Lock()
				defer mu.Unlock()
				for _, want := range fineWants(request.Wants) {
					evaluated[m.to] = evaluated[m.to].Union(pane.Set(want.Span))
				}
			}
			if strings.HasPrefix(m.from, "engine") && len(fineWants(pulled(m).Wants)) > 0 {
				return fate{delay: 2 * time.Minute}
			}
			return fate{}
		})
		s.installQueries(s.rng, []plan.Query{{Name: "ahead", Expr: shapes[1].expr, History: 24 * 3600_000}})
		time.Sleep(90 * time.Second)
		s.meddle(nil)
		mu.Lock()
		defer mu.Unlock()
		require.Len(s.t, evaluated, 4)
		for agent, spans := range evaluated {
			require.Greater(s.t, spans.Length(), (23 * time.Hour).Milliseconds(), agent)
		}
	})
}

// The first pass of a young fleet ends with blank panes, which say nothing of the second's.
func TestAYoungFleetsSecondPassComesInSwaths(t *testing.T) {
	tell(t, func(s *story) {
		newest := time.Now().Add(-time.Hour).Truncate(time.Minute).UnixMilli()
		s.writeOne(s.all("agent")[0], sample{0, newest})
		time.Sleep(time.Minute)
		var mu sync.Mutex
		var pulls []pull.Want
		s.meddle(func(m message) fate {
			mu.Lock()
			defer mu.Unlock()
			if strings.HasPrefix(m.from, "engine") {
				pulls = append(pulls, fineWants(pulled(m).Wants)...)
			}
			return fate{}
		})
		s.installQueries(s.rng, []plan.Query{{Name: "young", Expr: shapes[1].expr, History: 72 * 3600_000}})
		time.Sleep(2 * time.Minute)
		s.meddle(nil)
		mu.Lock()
		defer mu.Unlock()
		var withSample, blank int64
		for _, want := range pulls {
			if want.Span.Has(newest) {
				withSample = max(withSample, pane.Set(want.Span).Length())
			} else {
				blank = max(blank, pane.Set(want.Span).Length())
			}
		}
		require.Positive(s.t, withSample)
		require.LessOrEqual(s.t, withSample, (6 * time.Hour).Milliseconds(), "one swath")
		require.Greater(s.t, blank, (12 * time.Hour).Milliseconds(), "blank panes come at once")
	})
}
