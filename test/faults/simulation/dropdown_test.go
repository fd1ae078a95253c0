package simulation

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAfterAWaitADropDownHasEveryEarlierWrite(t *testing.T) {
	tell(t, func(s *story) {
		selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "g")}
		dropDown := plan.Query{Name: "hosts", Expr: "label_values(g, host)", DropDown: true, History: time.Hour.Milliseconds()}
		for _, width := range []int64{fragment.WidePresence, fragment.NarrowPresence} {
			dropDown.Forms = append(dropDown.Forms, plan.Form{Expr: dialect.Text(fragment.Presence(selector, "host", width)), Steps: pane.Grid{width}})
		}
		s.installQueries(s.rng, []plan.Query{dropDown})
		engine := s.all("engine")[0].engine
		for host := range 4 {
			intoPane := time.Duration(1+7*host) * time.Second
			time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(2*time.Minute + intoPane)))
			s.writeOne(s.all("agent")[0], sample{host, time.Now().UnixMilli()})
			_, err := engine.Wait(s.ctx)
			require.NoError(s.t, err)

			now := time.Now().UnixMilli()
			lookup := query.Lookup{Selectors: [][]*labels.Matcher{selector}, Start: now - 1_800_000, End: now, MaxLag: query.DefaultMaxLag}
			values, answer, err := engine.Queries.LabelValues(s.ctx, "host", lookup)
			require.NoError(s.t, err)
			require.Equal(s.t, query.FromSummary, answer.Origin, answer.Reason)
			require.Contains(s.t, values, hostName(host))
		}
	})
}
