package export

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

func selecting(t *testing.T, e Export, selectors ...string) Export {
	t.Helper()
	var err error
	e.Match, err = ParseSelection(selectors)
	require.NoError(t, err)
	return e
}

func TestBothStoresHaveTheSameSelectedSamplesThroughCrashes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		selectors []string
		// prefixes begin the lines of the selected series.
		prefixes []string
	}{
		"a pattern of names":   {[]string{`{__name__=~".+:.+"}`}, []string{`{__name__="host:m"`}},
		"a label alone":        {[]string{`{host="1"}`}, []string{`{__name__="host:m", host="1"}`, `{__name__="m", host="1"}`}},
		"selectors that meet":  {[]string{`m{host!="2"}`, `{__name__=~"m|x",host="0"}`}, []string{`{__name__="m", host="0"}`, `{__name__="m", host="1"}`}},
		"one that has no name": {[]string{`host:m{host="2"}`, `{host="0",__name__!="host:m"}`}, []string{`{__name__="host:m", host="2"}`, `{__name__="m", host="0"}`}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				from, to := storetest.Start(t, store.Config{Logs: 2}), storetest.Start(t, store.Config{Logs: 1})
				e, rule := selecting(t, newExport(from, agentOf(to)), c.selectors...), newRecorder(from, 1)
				e.State = forgetful{e.State}
				for range 2 {
					stop := launch(t, e)
					rule.run(2*time.Minute, 10)
					stop()
					rule.run(time.Minute, 10)
				}
				launch(t, e)
				time.Sleep(time.Minute)
				want := slices.DeleteFunc(linesIn(t, replica.View(from.Admin())), func(line string) bool {
					return !slices.ContainsFunc(c.prefixes, func(prefix string) bool { return strings.HasPrefix(line, prefix) })
				})
				require.NotEmpty(t, want)
				require.Equal(t, want, linesIn(t, replica.View(to.Admin())))
			})
		})
	}
}

func TestOnlyTheSourcesOfSelectedSeriesAreRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		raw, to := storetest.Start(t, store.Config{Logs: 2}), &counter{}
		launch(t, selecting(t, newExport(raw, to), `{tier="gold",__replica__!="y"}`))
		to.after(0)
		reads := raw.Net.Count(storeapi.ReadMethod)
		for host := range 50 {
			raw.Write(samplesOf(1, 0, "host", fmt.Sprint(host)))
		}
		for _, name := range []string{"x", "y"} {
			paired := samplesOf(2, 0, "instance", "i", "prometheus_replica", name, "tier", "gold")
			paired.Labels = replica.Scheme{Replica: []string{"prometheus_replica"}}.Stored(paired.Labels)
			raw.Write(paired)
		}
		raw.Write(samplesOf(3, 5*time.Hour, "host", "7", "tier", "gold"), samplesOf(4, 0, "tier", "gold"))
		require.Equal(t, map[string]int{
			`{__name__="m", __replica__="x", instance="i", tier="gold"}`: 2, `{__name__="m", host="7", tier="gold"}`: 3, `{__name__="m", tier="gold"}`: 4,
		}, to.after(0))
		require.Less(t, raw.Net.Count(storeapi.ReadMethod)-reads, 10, "three of 52 sources have such series")
	})
}

func TestWhatIsNoSelectorIsRefused(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"", "{}", `{job=~".*"}`, `{__replica__="a"}`, "rate(m[5m])", `{job=~"("}`} {
		_, err := ParseSelection([]string{"m", text})
		require.ErrorContains(t, err, "is no selector of series", text)
	}
}
