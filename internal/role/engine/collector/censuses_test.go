package collector

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

func TestCensusesAreChargedAndBoundedAndNeverStopARound(t *testing.T) {
	const ceiling, hosts = 32 << 20, 6000
	late := make([]pane.Progress, hosts)
	for i := range late {
		late[i] = pane.Progress{Source: fmt.Sprint("host=", i), Lags: []pane.Lag{{Spans: pane.Spans{{From: 1, To: 9}}}}}
		late[i].Labels.Add(labels.FromStrings("host", fmt.Sprint(i), "instance", fmt.Sprint(i, ":9100")))
	}
	report := census.Report{Overdue: census.NewOverdue(late)}
	account := memory.New(ceiling)
	c := &Collector{censusRoom: newCensusRoom(account)}
	round := func() {
		defer c.censusRoom.release()
		taken := census.New(census.Shard{Report: report.Within(c.censusRoom.reserve(1))})
		c.recordCensus(DatedCensus{Census: taken})
		require.Equal(t, hosts, taken.Count(5, nil).Behind)
	}

	for range 2 * keptCensuses {
		round()
	}
	require.Greater(t, account.Usage().Held, int64(keptCensuses*hosts*50))
	require.Less(t, account.Usage().Held, int64(ceiling/5))

	for account.Open(memory.Upkeep, func(error) {}).Add(64<<10) == nil {
		continue
	}
	round()
	require.Less(t, c.censuses[keptCensuses-1].Bytes(), c.censuses[0].Bytes()/4, "an engine that is short takes bare counts")
}
