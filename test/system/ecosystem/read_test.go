package ecosystem

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestRemoteReadOfAnEngineCountsAPairOnce(t *testing.T) {
	long(t)
	c, at := cluster.Start(t, rig.Config{}), time.Now().Truncate(time.Minute)
	c.Write(0, cluster.Steady(at.Add(-20*time.Minute), at.Add(-10*time.Minute), "__name__", "c", "host", "h", "__replica__", "a"))
	c.Write(0, cluster.Steady(at.Add(-20*time.Minute), at, "__name__", "c", "host", "h", "__replica__", "b"))
	reader := startPrometheus(t, fmt.Sprintf(`remote_read: [{url: "%s/api/v1/read", read_recent: true}]`, c.Query[0]))
	require.True(t, present(t, reader, "count(last_over_time(c[1h])) == 1"))
	require.JSONEq(t, result(t, c.Query[0], "c[1h]", at), result(t, reader, "c[1h]", at))
}

func TestExportToPrometheus(t *testing.T) {
	long(t)
	c, prometheus := cluster.Start(t, rig.Config{}), startPrometheus(t, "storage: {tsdb: {out_of_order_time_window: 1h}}")
	start(t, cluster.Binary(t, "terrace"), "export", "--url", c.RawQuery, "--to", prometheus+"/api/v1/write", "--cursors", t.TempDir())
	await(t, "the export to begin", func() bool {
		now := time.Now()
		c.Write(0, cluster.Steady(now, now, "__name__", "probe", "host", "h"))
		return present(t, prometheus, "probe")
	})
	at := time.Now().Truncate(time.Minute)
	c.Write(0, cluster.Steady(at.Add(-10*time.Minute), at, "__name__", "c", "host", "h"))
	await(t, "the samples", func() bool {
		return present(t, prometheus, fmt.Sprint("count_over_time(c[1h]) == ", len(c.Stored("c")[0].Values)))
	})
	require.JSONEq(t, result(t, c.Query[0], "c[1h]", at), result(t, prometheus, "c[1h]", at))
}

func TestASecondTerraceIsFedOnlyTheRecordedSeries(t *testing.T) {
	long(t)
	first, second := cluster.Start(t, rig.Config{}), cluster.Start(t, rig.Config{Args: []string{"--retention", "400d"}})
	rules := cluster.File(t, "rules.yml", `groups: [{name: slo, interval: 1s, rules: [{record: "slo:level", expr: sum(level)}]}]`)
	_, err := first.Terrace("plan", "install", "--evaluate", rules)
	require.NoError(t, err)
	args := []string{"export", "--url", first.RawQuery, "--to", second.Agents[0].Write, "--cursors", t.TempDir(), "--match", `{__name__=~"slo:.+"}`}
	export, _ := startProcess(t, cluster.Binary(t, "terrace"), args...)
	write := func() {
		now := time.Now()
		first.Write(0, cluster.Steady(now, now, "__name__", "level", "host", "h"))
	}
	await(t, "the export to begin", func() bool { write(); return present(t, second.Query[0], "slo:level") })

	require.NoError(t, export.Process.Kill())
	killed := time.Now()
	await(t, "points that it has missed", func() bool {
		write()
		return present(t, first.Query[0], fmt.Sprint("timestamp(slo:level) > ", killed.Unix()+5))
	})
	start(t, cluster.Binary(t, "terrace"), args...)
	missed := killed.Add(4 * time.Second)
	await(t, "the same points in both", func() bool {
		want := result(t, first.Query[0], "slo:level[4s]", missed)
		return strings.Contains(want, "values") && want == result(t, second.Query[0], "slo:level[4s]", missed)
	})
	require.Empty(t, second.Stored("level"))
}
