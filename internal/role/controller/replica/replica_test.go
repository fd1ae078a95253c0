package replica

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/storage"
	"go.uber.org/zap"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
)

// cluster is real replicas on loopback. It remembers each write that was acknowledged.
type cluster struct {
	t        *testing.T
	dir      string
	urls     map[string]string
	replicas map[string]*Replica
	stops    map[string]func()
	acked    []string
	tls      TLS
}

func newCluster(t *testing.T, ids ...string) *cluster {
	t.Parallel()
	c := &cluster{t: t, dir: t.TempDir(), urls: map[string]string{}, replicas: map[string]*Replica{}, stops: map[string]func(){}}
	for _, id := range ids {
		free, err := port.Free()
		require.NoError(t, err)
		c.urls[id] = "http://" + port.Address(free)
	}
	t.Cleanup(func() { c.stop(slices.Collect(maps.Keys(c.stops))...) })
	return c
}

func (c *cluster) disk(id string) string { return filepath.Join(c.dir, id, "etcd") }

func (c *cluster) start(ids ...string) {
	for _, id := range ids {
		log := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("id", id)
		r, err := New(Config{ID: id, Dir: c.disk(id), Cluster: c.urls, TLS: c.tls, Log: log, Vouched: func() bool { return true }})
		require.NoError(c.t, err)
		ctx, cancel := context.WithCancel(context.Background())
		var run sync.WaitGroup
		run.Go(func() { assert.NoError(c.t, r.Run(ctx)) })
		c.replicas[id], c.stops[id] = r, func() { cancel(); run.Wait() }
	}
}

func (c *cluster) stop(ids ...string) {
	for _, id := range ids {
		c.stops[id]()
		delete(c.stops, id)
	}
}

func (c *cluster) write(via string) {
	c.t.Helper()
	key := fmt.Sprintf("key-%d", len(c.acked))
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		base, err := c.replicas[via].Revision(ctx)
		require.NoError(t, err)
		_, err = c.replicas[via].Commit(ctx, base, []store.Write{{Key: key, Value: []byte("v")}})
		require.NoError(t, err)
	}, time.Minute, 20*time.Millisecond)
	c.acked = append(c.acked, key)
}

// holdsAll checks that each replica takes a write, and that the first thing it serves has every acknowledged one.
func (c *cluster) holdsAll(ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		c.write(id)
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		var keys []string
		_ = c.replicas[id].Follow(ctx, func(u store.Update) error {
			for _, w := range u.Writes {
				keys = append(keys, w.Key)
			}
			return context.Canceled
		})
		cancel()
		require.ElementsMatch(c.t, c.acked, keys, id)
	}
}

// compact fills the log until etcd has dropped its start, so that a new member needs a snapshot.
func (c *cluster) compact(via string) {
	var fillers sync.WaitGroup
	for range 50 {
		fillers.Go(func() {
			for range 50 { // a commit that conflicts is in the log too
				_, err := c.replicas[via].Commit(c.t.Context(), 1, nil)
				assert.Error(c.t, err)
			}
		})
	}
	fillers.Wait()
}

func (c *cluster) copyDisk(from, to string) {
	require.NoError(c.t, os.RemoveAll(to))
	require.NoError(c.t, os.CopyFS(to, os.DirFS(from)))
}

// corrupt overwrites the start of each file whose name ends in one of the suffixes.
func (c *cluster) corrupt(id string, suffixes ...string) {
	files, err := filepath.Glob(filepath.Join(c.disk(id), "member", "*", "*"))
	require.NoError(c.t, err)
	for _, name := range files {
		if slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }) {
			f, err := os.OpenFile(name, os.O_WRONLY, 0)
			require.NoError(c.t, err)
			_, err = f.WriteAt([]byte(strings.Repeat("junk", 10000)), 100)
			require.NoError(c.t, err)
			require.NoError(c.t, f.Close())
		}
	}
}

func TestOneReplicaKeepsItsRecordsAndRefusesAStaleCommit(t *testing.T) {
	c := newCluster(t, "a")
	c.start("a")
	c.write("a")
	c.stop("a")
	c.start("a")
	c.holdsAll("a")
	_, err := c.replicas["a"].Commit(t.Context(), 1, []store.Write{{Key: "late", Value: []byte("v")}})
	require.ErrorIs(t, err, store.ErrConflict)
	require.Equal(t, "a", c.replicas["a"].Leader())
}

func TestAReplicaRejoinsWhateverItsDisk(t *testing.T) {
	for name, damage := range map[string]func(c *cluster, backup string){
		"current":     func(*cluster, string) {},
		"empty":       func(c *cluster, _ string) { require.NoError(c.t, os.RemoveAll(c.disk("c"))) },
		"old":         func(c *cluster, backup string) { c.copyDisk(backup, c.disk("c")) },
		"corrupt log": func(c *cluster, _ string) { c.corrupt("c", ".wal") },
		"corrupt db":  func(c *cluster, _ string) { c.corrupt("c", "db") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c")
			c.start("a", "b", "c")
			c.holdsAll("a", "b", "c")
			backup := filepath.Join(c.dir, "backup")
			c.copyDisk(c.disk("c"), backup)
			c.holdsAll("c")
			c.stop("c")
			damage(c, backup)
			c.start("c")
			c.holdsAll("c")
			// It counts towards the majority.
			c.stop("a")
			c.holdsAll("b", "c")
		})
	}
}

func TestAllRestartAtOnceWithOneDiskCorrupt(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	c.stop("a", "b", "c")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	c.stop("a", "b", "c")
	c.corrupt("a", "db", ".wal")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
}

func TestAReplicaJoinsFromASnapshotAndRestartsFromIt(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.start("a", "b", "c")
	c.holdsAll("c")
	c.stop("c")
	c.holdsAll("a", "b")
	c.compact("a")
	c.start("c")
	c.holdsAll("c")
	c.stop("a", "b", "c")
	c.start("b", "c")
	c.holdsAll("b", "c")
	require.NoDirExists(t, c.disk("c")+".damaged")
}

func TestADamagedRecordMakesAReplicaJoinAgain(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	before := c.replicas["c"].running().MemberID()
	require.ErrorIs(t, c.replicas["c"].Follow(t.Context(), func(store.Update) error { return store.ErrDamaged }), store.ErrDamaged)
	c.holdsAll("c")
	require.NotEqual(t, before, c.replicas["c"].running().MemberID())
}

func TestReplicasTalkOverMutualTLS(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	files, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{"127.0.0.1:0"}, 1, x509.ExtKeyUsageClientAuth)
	require.NoError(t, err)
	c.tls = TLS{CertFile: files.CertFile, KeyFile: files.KeyFile, CAFile: files.CertFile}
	for id, url := range c.urls {
		c.urls[id] = strings.Replace(url, "http", "https", 1)
	}
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	c.stop("c")
	c.start("c")
	c.holdsAll("c")

	older, err := files.ClientConfig()
	require.NoError(t, err)
	older.InsecureSkipVerify, older.MaxVersion = true, tls.VersionTLS12
	_, err = (&tls.Dialer{Config: older}).DialContext(t.Context(), "tcp", strings.TrimPrefix(c.urls["a"], "https://"))
	require.ErrorContains(t, err, "protocol version")
}

func TestAReplicasConnectionEndsWithItsCertificate(t *testing.T) {
	c, dir := newCluster(t, "a"), t.TempDir()
	authority, _, err := certs.OpenAuthority(dir)
	require.NoError(t, err)
	issue := func(id string, life time.Duration) string {
		_, err := authority.Issue(dir, []wire.Identity{{Role: wire.Controller, ID: id}}, life, time.Now())
		require.NoError(t, err)
		return filepath.Join(dir, id+".controller.pem")
	}
	own := issue("a", time.Hour)
	c.tls = TLS{CertFile: own, KeyFile: own, CAFile: filepath.Join(dir, "ca.pem"), Name: certs.HostName(wire.Controller)}
	c.urls["a"] = strings.Replace(c.urls["a"], "http", "https", 1)
	c.start("a")
	c.write("a")

	other := issue("b", 4*time.Second)
	pair, err := tls.LoadX509KeyPair(other, other)
	require.NoError(t, err)
	dialer := tls.Dialer{Config: &tls.Config{Certificates: []tls.Certificate{pair}, InsecureSkipVerify: true}}
	conn, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(c.urls["a"], "https://"))
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
	_, err = io.WriteString(conn, "GET /version HTTP/1.1\r\nHost: a\r\n\r\n")
	require.NoError(t, err)
	reply, err := io.ReadAll(conn)
	require.NoError(t, err, "the connection is still open")
	require.Contains(t, string(reply), "200 OK")
}

func TestAReplicaIsReplacedAtAnotherAddress(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "spare")
	spare := c.urls["spare"]
	delete(c.urls, "spare")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	c.stop("c")
	require.NoError(t, os.RemoveAll(c.disk("c")))
	c.urls = maps.Clone(c.urls)
	c.urls["c"] = spare
	for _, id := range []string{"a", "b"} {
		c.stop(id)
		c.start(id)
		c.holdsAll(id)
	}
	c.start("c")
	c.holdsAll("c")
	c.stop("a")
	c.holdsAll("b", "c")
}

func TestAReplicaMovesWhileTheOthersKeepRunning(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "spare")
	spare := c.urls["spare"]
	delete(c.urls, "spare")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	c.stop("c")
	c.holdsAll("a", "b")
	c.compact("a")
	require.NoError(t, os.RemoveAll(c.disk("c")))
	before := c.urls
	c.urls = maps.Clone(before)
	c.urls["c"] = spare
	c.start("c")
	c.holdsAll("c")

	_, err := c.replicas["a"].replace(t.Context(), address{"c", before["c"]})
	require.ErrorContains(t, err, "c is running at "+spare, "the old machine is back")

	// The others restart, and have not been told of the move.
	c.urls = before
	for _, id := range []string{"a", "b"} {
		c.stop(id)
		c.holdsAll("c")
		c.start(id)
		c.holdsAll(id)
	}
}

func TestEmptyReplicasWaitForTheOneWithADisk(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	c.stop("a", "b", "c")
	require.NoError(t, os.RemoveAll(c.disk("a")))
	require.NoError(t, os.RemoveAll(c.disk("b")))
	c.start("a", "b")
	require.Never(t, func() bool { return c.replicas["a"].running() != nil || c.replicas["b"].running() != nil },
		time.Second, poll, "a second cluster was started")
	c.start("c")
	c.holdsAll("a", "b", "c")
}

func TestTheSurvivorCarriesOnWhenBothOthersLoseTheirDisks(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	c.stop("a", "b")
	require.NoError(t, os.RemoveAll(c.disk("a")))
	require.NoError(t, os.RemoveAll(c.disk("b")))
	c.start("a", "b")
	c.holdsAll("a", "b", "c")
}

func TestDecide(t *testing.T) {
	var (
		silent   = standing{}
		blank    = standing{Empty: true, Unused: true}
		founding = standing{Running: true, Unused: true}
		alone    = standing{Running: true}
		deluded  = standing{Running: true, Led: true}
		doubtful = standing{Running: true, Led: true, Working: true}
		serving  = standing{Running: true, Led: true, Working: true, Vouched: true}
	)
	for _, test := range []struct {
		name   string
		disk   disk
		others []standing
		waited time.Duration
		want   move
	}{
		{"first start", empty, []standing{blank, founding}, 0, found},
		{"first start of one", empty, nil, 0, found},
		{"a silent replica may have the catalog", empty, []standing{blank, silent}, time.Hour, wait},
		{"a used replica has the catalog", empty, []standing{blank, alone}, time.Hour, wait},
		{"an empty disk has nothing to lose", empty, []standing{silent, doubtful}, 0, renew},
		{"the others work", usable, []standing{serving, serving}, 0, renew},
		{"a disk is not given up for a catalog in doubt", usable, []standing{doubtful, doubtful}, patience, resume},
		{"the others are electing", usable, []standing{alone, alone}, 0, wait},
		{"the others cannot reach each other", usable, []standing{alone, alone}, patience, resume},
		{"a leader has yet to step down", usable, []standing{deluded, silent}, 0, wait},
		{"needed for a majority", usable, []standing{alone, silent}, 0, resume},
		{"one other disk is lost", usable, []standing{blank, silent}, 0, resume},
		{"both other disks are lost", usable, []standing{blank, blank}, 0, salvage},
		{"restart of one", usable, nil, 0, resume},
	} {
		assert.Equal(t, test.want, decide(test.disk, test.others, test.waited), test.name)
	}
}

// Nothing could clear the alarm that etcd raises at its quota, so the catalog would never change again.
func TestNoQuotaStopsCommits(t *testing.T) {
	c := newCluster(t, "a")
	c.start("a")
	c.write("a")
	s, value := c.replicas["a"].running(), make([]byte, 64<<20)
	put := &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Value: value}}}
	quota := storage.NewBackendQuota(zap.NewNop(), s.Cfg.QuotaBackendBytes, s.Backend(), "test")
	require.True(t, quota.Available(&etcdserverpb.TxnRequest{Success: slices.Repeat([]*etcdserverpb.RequestOp{put}, 1000)}))
}
