package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memnet"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

const putTakes = 40 * time.Millisecond

// world is one store in a bucket, and its raw nodes.
type world struct {
	t      *testing.T
	net    *memnet.Network
	bucket *buckettest.Memory
	// config, ceiling and isFolder are for the nodes that start from now on.
	config    Config
	ceiling   int64
	isFolder  bool
	nodes     map[string]*rawNode
	addresses []string
}

type rawNode struct {
	*Node
	path *buckettest.Faulty
	dir  string
	kill func()
}

// inWorld runs a test on a fake clock, with a store of so many logs whose nodes have shared them out.
func inWorld(t *testing.T, logs int, nodes []string, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) { test(t, newWorld(t, memnet.New(), buckettest.NewMemory(), logs, nodes...)) })
}

func newWorld(t *testing.T, net *memnet.Network, bucket *buckettest.Memory, logs int, nodes ...string) *world {
	w := &world{t: t, net: net, bucket: bucket, config: Config{Logs: logs}, nodes: map[string]*rawNode{}}
	for _, name := range nodes {
		w.start(name)
	}
	time.Sleep(time.Minute)
	return w
}

// start starts a node, on its old disk if it has run before.
func (w *world) start(name string) *rawNode {
	n := &rawNode{path: buckettest.NewFaulty(w.bucket, buckettest.Latency(putTakes)), dir: w.t.TempDir()}
	old := w.nodes[name]
	if old != nil {
		n.dir = old.dir
	} else {
		w.addresses = append(w.addresses, "http://"+name)
	}
	var account *memory.Account
	if w.ceiling > 0 {
		account = memory.New(w.ceiling)
	}
	var objects bucket.Bucket = n.path
	if w.isFolder {
		objects = lockedFolder{objects}
	}
	var err error
	n.Node, err = Start(Env{
		Self: objectlog.Owner{ID: name, Address: "http://" + name}, Dir: n.dir, Bucket: objects, Account: account,
		HTTP:   w.net.Client(wire.Identity{Role: wire.Raw, ID: name}),
		Logger: slog.New(slog.NewTextHandler(w.t.Output(), nil)).With("node", name),
	}, w.config)
	require.NoError(w.t, err)
	mux := http.NewServeMux()
	n.Register(mux, prometheus.NewRegistry())
	listening, hangUp := context.WithCancel(context.Background())
	w.net.Listen(listening, name, mux, account)
	n.kill = func() {
		hangUp()
		n.Close()
	}
	w.t.Cleanup(func() {
		n.kill()
		time.Sleep(time.Minute) // Questions that callers have left behind time out.
	})
	w.nodes[name] = n
	return n
}

// pause cuts a node off from the bucket and from everyone, as a stopped process is.
func (w *world) pause(name string) (resume func()) {
	w.nodes[name].path.Pause()
	w.net.SetCut("", name, true)
	return func() {
		w.nodes[name].path.Resume()
		w.net.SetCut("", name, false)
	}
}

// status reads a log's claim from the bucket, which disturbs no node.
func (w *world) status(log int) objectlog.Status {
	store, err := objectlog.Open(w.t.Context(), w.bucket)
	require.NoError(w.t, err)
	status, err := store.Peek(w.t.Context(), log)
	require.NoError(w.t, err)
	return status
}

// shares counts the logs of samples by owner.
func (w *world) shares() map[string]int {
	shares := map[string]int{}
	for log := range w.config.Logs {
		shares[w.status(log).Owner.ID]++
	}
	return shares
}

func (w *world) epochs() (epochs []uint64) {
	for log := range w.config.Logs {
		epochs = append(epochs, w.status(log).Epoch)
	}
	return epochs
}

// client returns one for the given addresses, or else for all.
func (w *world) client(role wire.Role, id string, addresses ...string) *storeapi.Client {
	if len(addresses) == 0 {
		addresses = w.addresses
	}
	client, err := storeapi.NewClient(storeapi.Config{Addresses: addresses, HTTP: w.net.Client(wire.Identity{Role: role, ID: id})})
	require.NoError(w.t, err)
	return client
}

func (w *world) admin() *storeapi.Client { return w.client(wire.Admin, "admin") }

func (w *world) gaps() (gaps []objectlog.Gap) {
	logs, err := w.admin().Status(w.t.Context())
	require.NoError(w.t, err)
	for _, log := range logs {
		gaps = append(gaps, log.Gaps...)
	}
	return gaps
}

func (w *world) backUp() *buckettest.Memory {
	store, err := objectlog.Open(w.t.Context(), w.bucket)
	require.NoError(w.t, err)
	backup := buckettest.NewMemory()
	_, err = store.Backup(w.t.Context(), backup, nil)
	require.NoError(w.t, err)
	return backup
}

// request sends a user's request to a node, and returns the status and the body of its answer.
func (w *world) request(role wire.Role, url string, body []byte) (int, string) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(w.t.Context(), method, url, bytes.NewReader(body))
	require.NoError(w.t, err)
	response, err := w.net.Client(wire.Identity{Role: role, ID: "user"}).Do(request)
	require.NoError(w.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(w.t, err)
	return response.StatusCode, string(text)
}

// hostIn returns a host whose source is in a log.
func (w *world) hostIn(log int) string {
	for i := 0; ; i++ {
		host := fmt.Sprint("h", i)
		if series.LogOf(sourceOf(host), w.config.Logs) == log {
			return host
		}
	}
}

func sourceOf(host string) plan.Source { return plan.Source("host=" + host) }

func point(host string, at int64, value float64) series.Series {
	return series.Series{Labels: labels.FromStrings("__name__", "m", "host", host), Samples: []series.Sample{{T: at, F: value}}}
}

func now() int64 { return time.Now().UnixMilli() }

// agent writes as a real one would: it shows each log the newest position that it was given.
type agent struct {
	*storeapi.Client
	t      *testing.T
	writer header.Writer
	newest storeapi.Positions
}

func (w *world) agent(id string, addresses ...string) *agent {
	return &agent{w.client(wire.Agent, id, addresses...), w.t, header.Writer{ID: id, Address: "https://" + id}, storeapi.Positions{}}
}

func (a *agent) try(ctx context.Context, sent ...series.Series) (storeapi.Appended, error) {
	appended, err := a.Append(ctx, storeapi.Write{Writer: a.writer, Series: sent, Newest: a.newest})
	for _, receipt := range appended.Receipts {
		a.newest[receipt.Position.Log] = receipt.Position
	}
	return appended, err
}

func (a *agent) write(sent ...series.Series) storeapi.Appended {
	a.t.Helper()
	appended, err := a.try(a.t.Context(), sent...)
	require.NoError(a.t, err)
	return appended
}

var everything = labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")

// read returns the floats that a selector finds, by host.
func read(ctx context.Context, store storage.Queryable, matchers ...*labels.Matcher) (map[string][]series.Sample, error) {
	q, err := store.Querier(0, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	found := map[string][]series.Sample{}
	set := q.Select(ctx, false, nil, matchers...)
	for set.Next() {
		host := set.At().Labels().Get("host")
		for it := set.At().Iterator(nil); it.Next() == chunkenc.ValFloat; {
			at, value := it.At()
			found[host] = append(found[host], series.Sample{T: at, F: value})
		}
	}
	return found, set.Err()
}

// startWriters has an agent write to each log twice a second. The function that it returns stops them, checks that the
// store has exactly what was acknowledged, and returns the longest that any write waited.
func (w *world) startWriters() (finish func() time.Duration) {
	var mu sync.Mutex
	var longest time.Duration
	acknowledged := map[string][]series.Sample{}
	running, stop := context.WithCancel(w.t.Context())
	var writers sync.WaitGroup
	for log := range w.config.Logs {
		host := w.hostIn(log)
		a := w.agent(host)
		writers.Go(func() {
			for await.Sleep(running, 500*time.Millisecond) {
				began := time.Now()
				sent := point(host, now(), float64(now()%1000))
				for time.Since(began) < 10*time.Minute && w.t.Context().Err() == nil {
					// Senders give up on an attempt long before a takeover ends.
					attempt, cancel := context.WithTimeout(w.t.Context(), 5*time.Second)
					appended, err := a.try(attempt, sent)
					cancel()
					if err == nil {
						assert.Empty(w.t, appended.Refusals)
						assert.Empty(w.t, appended.Verdicts)
						break
					}
					time.Sleep(100 * time.Millisecond)
				}
				mu.Lock()
				acknowledged[host] = append(acknowledged[host], sent.Samples...)
				longest = max(longest, time.Since(began))
				mu.Unlock()
			}
		})
	}
	time.Sleep(5 * time.Second)
	return func() time.Duration {
		stop()
		writers.Wait()
		stored, err := read(w.t.Context(), w.admin(), everything)
		require.NoError(w.t, err)
		require.Equal(w.t, acknowledged, stored)
		require.Empty(w.t, w.gaps())
		return longest
	}
}
