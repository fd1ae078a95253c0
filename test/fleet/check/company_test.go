package check

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// One writer sends thinned history, and another carries on from its saved record while the hosts become whole.
func TestThinnedHistoryOfACompany(t *testing.T) {
	t.Parallel()
	p, middle, path := emptyPrometheus(t), end.Add(-10*time.Minute), filepath.Join(t.TempDir(), "record")
	config := fleet.WriterConfig{
		Model: fleet.Model{Seed: 7, Series: 500, Services: 6, Company: 3}, To: 4,
		URLs: []string{p.url + "/write"}, Protocol: fleet.Mixed, Start: end.Add(-25 * time.Minute), Thin: true,
	}
	send := func(until time.Time) *fleet.Record {
		writer, err := fleet.NewWriter(config)
		require.NoError(t, err)
		require.NoError(t, writer.Load(t.Context(), until))
		require.NoError(t, writer.Record().Save(path))
		record, err := fleet.ReadRecords(path)
		require.NoError(t, err)
		return record
	}
	config.After = send(middle)
	config.Start, config.Ramp, config.Thin = middle, 4*time.Minute, false
	record := send(end)

	count := func(expr string, at time.Time) float64 {
		return ask(t, p.db, load.Instant("count("+expr+")", at)).Data.Result[0].Value.V
	}
	const all, kinds = `{host!=""}`, `count by (__name__, host, service) ({host!=""})`
	require.Less(t, count(all, middle), count(all, end)/2)
	require.Equal(t, count(kinds, end), count(kinds, middle))

	audit, err := Audit(t.Context(), record, p.url, 1)
	require.NoError(t, err)
	require.True(t, audit.AllRight(), audit)

	var answers []*exchange
	draw, random := load.Company(config.Model), rand.New(rand.NewPCG(1, 1))
	for range 60 {
		x := ask(t, p.db, draw(random, end))
		if len(x.Data.Result) > 0 {
			answers = append(answers, x)
		}
	}
	require.Greater(t, len(answers), 45, "only a graph of a region without the team is empty")
	report := checkAll(t, record, DefaultOptions(), answers...)
	require.True(t, report.AllRight(), report)

	// A record that says nothing of the thinning fits neither the store nor the answers.
	for i := range record.Hosts {
		record.Hosts[i].Full = 0
	}
	audit, err = Audit(t.Context(), record, p.url, 1)
	require.NoError(t, err)
	require.Positive(t, audit.Lost)
	require.Greater(t, checkAll(t, record, DefaultOptions(), answers...).Verdicts[Wrong], len(answers)/2)
}
