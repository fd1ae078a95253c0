package controller

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// etcdCluster is three replicas with real sockets and disks.
type etcdCluster struct {
	testing.TB
	raw    rawclient.Store
	client *controlapi.Client
	config Config
	dirs   []string
	stops  []func()
}

func newEtcdCluster(tb testing.TB) *etcdCluster {
	transport := wire.HTTPTransport{Client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}}
	c := &etcdCluster{TB: tb, raw: rawclient.NewMemory(), client: &controlapi.Client{Transport: transport}, config: Config{Cluster: map[string]string{}}}
	reserve := func() string {
		free, err := port.Free()
		require.NoError(tb, err)
		return "http://" + port.Address(free)
	}
	for _, id := range replicas {
		c.config.Cluster[id], c.client.URLs = reserve(), append(c.client.URLs, reserve())
		c.dirs, c.stops = append(c.dirs, tb.TempDir()), append(c.stops, nil)
	}
	for i := range replicas {
		c.start(i)
	}
	tb.Cleanup(func() {
		for _, stop := range c.stops {
			stop()
		}
	})
	for i := range replicas {
		c.await(i)
	}
	return c
}

func (c *etcdCluster) start(i int) {
	mux := http.NewServeMux()
	listener, err := net.Listen("tcp", c.client.URLs[i][len("http://"):])
	require.NoError(c, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}}
	server.Start()
	n := &node.Node{
		ID: replicas[i], URL: server.URL, Dir: c.dirs[i], Peers: wire.HTTPServer{Mux: mux}, Transport: c.client.Transport,
		Log: slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})), Metrics: prometheus.NewRegistry(),
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(c, Run(ctx, n, c.raw, c.config)) })
	c.stops[i] = func() {
		_ = server.Config.Close()
		cancel()
		running.Wait()
	}
}

// await returns the first catalog that a replica serves.
func (c *etcdCluster) await(i int) (catalog *plan.Catalog) {
	require.EventuallyWithT(c, func(t *assert.CollectT) {
		reply, err := controlapi.Catalog.Call(c.Context(), c.client.Transport, wire.Peer{URL: c.client.URLs[i]}, controlapi.CatalogRequest{})
		require.NoError(t, err)
		catalog = reply.Catalog
	}, time.Minute, 10*time.Millisecond)
	return catalog
}

func TestEnrolmentsSurviveEachReplicaLosingItsDisk(t *testing.T) {
	c := newEtcdCluster(t)
	var (
		mu      sync.Mutex
		acked   []plan.Source
		newest  plan.Position
		writers sync.WaitGroup
	)
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	for w := range 8 {
		writers.Go(func() {
			for i := 0; await.Sleep(writing, 5*time.Millisecond); i++ {
				source := plan.Source(fmt.Sprint("host=", w, "-", i))
				if reply, err := controlapi.Ask(writing, c.client, controlapi.Enrol, claiming(string(source), source)); err == nil {
					mu.Lock()
					acked, newest = append(acked, source), max(newest, reply.Claimed[0].Claims[0].Added)
					mu.Unlock()
				}
			}
		})
	}
	progress := func() (int, plan.Position) {
		mu.Lock()
		defer mu.Unlock()
		return len(acked), newest
	}
	for i := range replicas {
		before, _ := progress()
		require.Eventually(t, func() bool { n, _ := progress(); return n > before+100 }, time.Minute, 10*time.Millisecond)
		c.stops[i]()
		require.NoError(t, os.RemoveAll(c.dirs[i]))
		_, position := progress()
		c.start(i)
		require.GreaterOrEqual(t, c.await(i).Position, position)
	}
	stop()
	writers.Wait()

	var (
		request controlapi.RostersRequest
		listed  = map[plan.Source]int{}
	)
	for _, shard := range c.await(0).Shards {
		request.Shards = append(request.Shards, shard.ID)
	}
	reply, err := controlapi.Ask(t.Context(), c.client, controlapi.Rosters, request)
	require.NoError(t, err)
	for _, roster := range reply.Rosters {
		for _, e := range roster.Sources {
			listed[e.Source]++
		}
	}
	for _, source := range acked {
		require.Equal(t, 1, listed[source], source)
	}
}

func TestSourceLabelsCannotChange(t *testing.T) {
	c := newEtcdCluster(t)
	c.stops[2]()
	c.config.SourceLabels = []string{"pod"}
	n := &node.Node{ID: replicas[2], Dir: c.dirs[2], Peers: wire.HTTPServer{Mux: http.NewServeMux()}, Transport: c.client.Transport, Log: slog.New(slog.DiscardHandler)}
	require.ErrorContains(t, Run(t.Context(), n, c.raw, c.config), "was created with [host instance]")
}
