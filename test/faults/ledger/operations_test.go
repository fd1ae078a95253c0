//go:build linux

package ledger

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

func scrapeOf(host, count int, at int64) (write []series.Series) {
	for i := range count {
		write = append(write, floats(named(fmt.Sprint("m", i%50), host, "id", fmt.Sprint(i/50)), at, 1, 1))
	}
	return write
}

func TestANodeAtItsSeriesLimitServesAllItsLogsAfterARestart(t *testing.T) {
	terrace := build(t)
	c := newCluster(t, terrace, []string{"--bucket", buckettest.StartMinIO(t).NewLocation(t), "--max-memory", "256MiB"})
	n, now := c.nodes[0], time.Now().UnixMilli()
	hosts := 0
	for ; ; hosts++ {
		err := writeDirectly(t.Context(), n.url(), scrapeOf(hosts, 1000, now))
		if err != nil {
			require.ErrorContains(t, err, "series limit")
			break
		}
	}
	c.restart(n)
	for host := range hosts {
		require.NoError(t, writeDirectly(t.Context(), n.url(), scrapeOf(host, 1000, now+1)), "host %d of %d", host, hosts)
	}
}

func TestACrowdBehindAStalledBucketStaysUnderTheCeiling(t *testing.T) {
	terrace := buildHurried(t)
	server := buckettest.StartMinIO(t)
	p := server.NewFront(t, server.NewLocation(t))
	n := newCluster(t, terrace, []string{"--bucket", p.Location, "--max-memory", "256MiB"}).nodes[0]
	began := time.Now()
	var clients sync.WaitGroup
	for host := range 200 {
		clients.Go(func() {
			for time.Since(began) < 40*time.Second {
				now := time.Now().UnixMilli()
				_ = writeDirectly(t.Context(), n.url(), scrapeOf(host%40, 5000, now))
				for _, read := range userRoutes {
					if host%25 == 0 {
						_, _ = read(t.Context(), n.url(), question{matchers: matching("__name__", "m.*"), from: now - hour, to: now})
					}
				}
				time.Sleep(2 * time.Second)
			}
		})
	}
	time.Sleep(15 * time.Second)
	p.Hold(12 * time.Second)
	clients.Wait()
	assert.NoError(t, insist(t, n, scrapeOf(0, 5000, time.Now().UnixMilli())))
	t.Logf("%d MiB at the peak", n.peak.Load())
	assert.LessOrEqual(t, n.peak.Load(), int64(256))
}

func TestARestartWithLessMemoryStaysUnderTheCeiling(t *testing.T) {
	c := newCluster(t, build(t), []string{"--max-memory", "2GiB"})
	n, now := c.nodes[0], time.Now().UnixMilli()
	for number := range 300 {
		var write []series.Series
		for i := range 500 {
			write = append(write, shapes["old series with long labels of their own"].series(now, number, i))
		}
		require.NoError(t, insist(t, n, write))
	}
	c.kill(n)
	n.args[slices.Index(n.args, "--max-memory")+1] = "256MiB"
	n.peak.Store(0)
	c.start(n)
	err := insist(t, n, scrapeOf(0, 1, now))
	if err != nil {
		assert.ErrorContains(t, err, "--max-memory", "a refusal names its remedy")
	}
	assert.LessOrEqual(t, n.peak.Load(), int64(256))
}

func (l *ledger) mustWrite(n *node, write []series.Series) {
	l.send(write)
	require.NoError(l.t, writeDirectly(l.t.Context(), n.url(), write))
	l.answered(write, func(int, int64) outcome { return accepted })
}

func TestRetentionDeletesOnlyWhatIsPastIt(t *testing.T) {
	c, l := newCluster(t, buildHurried(t), nil), newLedger(t)
	n, now := c.nodes[0], time.Now().UnixMilli()
	history := []series.Series{floats(named("m", 0), now-100*hour, 60_000, 6000), floats(named("m", 1), now-100*hour, 60_000, 60)}
	l.send(history)
	_, err := c.client().Append(t.Context(), storeapi.Write{Series: history})
	require.NoError(t, err)
	l.answered(history, func(int, int64) outcome { return accepted })

	require.NoError(t, c.client().SetRetention(t.Context(), 60*time.Hour))
	c.restart(n)
	require.Eventually(t, func() bool {
		head, err := c.client().Head(t.Context(), 0)
		return err == nil && head.ForgottenBefore > now-70*hour
	}, time.Minute, 100*time.Millisecond)
	for i := range 3 {
		l.mustWrite(n, []series.Series{floats(named("m", i%2), now+int64(i), 1, 1)})
		time.Sleep(5 * time.Second) // for a cut, which removes the source that has no samples left
		c.restart(n)
		assert.NoError(t, l.readEveryWay(t.Context(), c.client(), n.url(), question{halves[0], now - 59*hour, now + hour, time.Now()}))
	}
}

func TestARestoreUnderRunningNodesIsNeverSilent(t *testing.T) {
	terrace, l := buildHurried(t), newLedger(t)
	location := buckettest.StartMinIO(t).NewLocation(t)
	flags := []string{"--bucket", location, "--logs", "3"}
	c := newCluster(t, terrace, flags, flags)
	w := &load{ledger: l, cluster: c, newest: time.Now().Add(time.Minute).UnixMilli()}
	w.ctx, w.stop = context.WithCancel(t.Context())
	t.Cleanup(w.workers.Wait)
	for host := range 6 {
		client := c.client()
		w.repeat(10*time.Millisecond, func(ctx context.Context, r *rand.Rand) {
			write := scrapeOf(host, 2, w.newest-r.Int64N(49*hour))
			l.send(write)
			_ = w.writeDirectly(ctx, r, write)
			_ = l.readEveryWay(ctx, client, pick(r, c.nodes...).url(), question{matching("host", fmt.Sprint("h", host)), w.newest - 50*hour, w.newest, time.Now()})
		})
	}
	time.Sleep(3 * time.Second)
	backup, began := t.TempDir(), time.Now()
	for _, args := range [][]string{{"backup", location, backup}, {"restore", "--replace", backup, location}, {"restore", "--replace", backup, location}} {
		_, err := c.command(args...)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
	}
	w.stop()
	w.workers.Wait()
	assert.Positive(t, l.counts["reads with a warning"])
	_, err := c.command("store", "clear-gap", "--all", "--no-wait", "--url", c.nodes[0].url())
	require.NoError(t, err)
	w.readAll(c, began)
}
