//go:build linux

package imports

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

// killedPrometheus returns a folder with blocks, a checkpoint, and both logs.
func killedPrometheus(t *testing.T, now time.Time) (string, history) {
	data, address, sent := t.TempDir(), freeAddress(t), history{}
	config := t.TempDir() + "/prometheus.yml"
	require.NoError(t, os.WriteFile(config, []byte("storage: {tsdb: {out_of_order_time_window: 1d}}"), 0o600))
	// Each start begins a segment, and a checkpoint needs several.
	for age := 16 * time.Hour; age >= 0; age -= 4 * time.Hour {
		server := start(t, "http://"+address+"/-/ready", peer(t, peers.Prometheus),
			"--config.file", config, "--storage.tsdb.path", data, "--web.listen-address", address, "--web.enable-remote-write-receiver")
		write := "http://" + address + "/api/v1/write"
		// Late samples go first, since Prometheus loses some of those that arrive while it compacts.
		if len(sent) > 0 {
			sent.send(t, write, scrapes(now.Add(time.Minute-4*time.Hour-age), now.Add(-time.Hour-age))...)
		}
		if age > 0 {
			sent.send(t, write, scrapes(now.Add(-age), now.Add(4*time.Hour-age))...)
			await(t, "the head is cut", func() bool { return headHours(t, address) <= 3 })
		}
		output, err := runImport(t, "--dry-run", data)
		require.Error(t, err)
		require.Contains(t, output, "a server is running")
		require.NoError(t, server.Stop(syscall.SIGKILL))
	}
	return data, sent
}

func headHours(t *testing.T, address string) float64 {
	var status struct {
		Data struct {
			HeadStats struct{ MinTime, MaxTime float64 }
		}
	}
	body := strings.TrimPrefix(get("http://"+address+"/api/v1/status/tsdb"), "200 OK")
	require.NoError(t, json.Unmarshal([]byte(body), &status))
	return (status.Data.HeadStats.MaxTime - status.Data.HeadStats.MinTime) / 3600_000
}

func TestPrometheus(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	now := time.Now()
	data, sent := killedPrometheus(t, now)
	before := fingerprint(t, data)
	s := startStore(t, t.TempDir(), "--logs", "3")
	output, err := runImport(t, "--store", s.data+"/store", data)
	require.Error(t, err)
	require.Contains(t, output, "give --url")

	require.NoError(t, s.Stop(syscall.SIGTERM))
	output, err = runImport(t, "--store", s.data+"/store", "--label", "zone=a;b", data)
	require.NoError(t, err, output)
	s = startStore(t, s.data)
	s.requireExactly(t, sent, "zone")
	require.Contains(t, s.mustImport(t, "--label", "zone=a;b", data), "Added 0 samples")
	require.Equal(t, before, fingerprint(t, data))

	// As a pair, of which each replica lacks some hours.
	at := func(age time.Duration) string { return now.Add(-age).Format(time.RFC3339) }
	s.mustImport(t, "--allow-doubles", "--label", "zone=pair", "--label", "prometheus_replica=0", "--until", at(5*time.Hour), data)
	s.mustImport(t, "--allow-doubles", "--label", "zone=pair", "--label", "prometheus_replica=1", "--from", at(10*time.Hour), data)
	q, err := replica.View(s.client(t)).Querier(0, now.UnixMilli())
	require.NoError(t, err)
	defer q.Close()
	shown := map[string]int{}
	set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "load"), labels.MustNewMatcher(labels.MatchEqual, "zone", "pair"))
	for set.Next() {
		samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
		require.NoError(t, err)
		shown[set.At().Labels().Get("host")] += len(samples)
	}
	require.NoError(t, set.Err())
	once := len(sent[`{__name__="load", host="a"}`])
	require.Equal(t, map[string]int{"a": once, "b": once, "ç": once}, shown)
}

// fillBucket runs three ingesters of Cortex or Mimir in turn, on one bucket. Each misses some writes, as one of a ring may.
// The last is killed with samples that no other has. It returns the bucket, and that ingester's folder.
func fillBucket(t *testing.T, binary string, flags ...string) (bucket, ingester string, _ history) {
	bucket = t.TempDir()
	sent, all := history{}, scrapes(time.Now().Add(-9*time.Hour), time.Now())
	for number := range 3 {
		ingester = t.TempDir()
		port := freePort(t)
		base := "http://127.0.0.1:" + port
		server := start(t, base+"/ready", binary, append([]string{
			"-target=distributor,ingester", "-server.http-listen-address=127.0.0.1", "-server.http-listen-port=" + port,
			"-server.grpc-listen-address=127.0.0.1", "-server.grpc-listen-port=" + freePort(t), "-ingester.out-of-order-time-window=24h",
			"-blocks-storage.backend=filesystem", "-blocks-storage.filesystem.dir=" + bucket, "-blocks-storage.tsdb.dir=" + ingester,
		}, flags...)...)
		for i, scrape := range all[:100] {
			if i%7 != number {
				sent.send(t, base+"/api/v1/push", scrape)
			}
		}
		sent.send(t, base+"/api/v1/push", all[7+number])
		post(t, base+"/ingester/flush?wait=true", nil)
		if number == 2 {
			sent.send(t, base+"/api/v1/push", all[100:]...)
		}
		require.NoError(t, server.Stop(syscall.SIGKILL))
	}
	return bucket, ingester, sent
}

func testIngesters(t *testing.T, binary string, flags ...string) {
	t.Parallel()
	bucket, ingester, sent := fillBucket(t, binary, flags...)
	s := startStore(t, t.TempDir(), "--logs", "2")
	require.NotContains(t, s.mustImport(t, "--merge", "--label", "tenant_id=", bucket, ingester), "differ")
	s.requireExactly(t, sent)
}

func TestCortex(t *testing.T) {
	longtest.Skip(t)
	testIngesters(t, peer(t, peers.Cortex), "-auth.enabled=false", "-ring.store=inmemory", "-distributor.replication-factor=1",
		"-ingester.lifecycler.addr=127.0.0.1", "-ingester.min-ready-duration=0s", "-blocks-storage.tsdb.enable-native-histograms")
}

func installed(t *testing.T, name string) string {
	binary, err := exec.LookPath(name)
	if err != nil {
		t.Skip(err)
	}
	return binary
}

func TestMimir(t *testing.T) {
	longtest.Skip(t)
	testIngesters(t, installed(t, "mimir"), "-auth.multitenancy-enabled=false", "-usage-stats.enabled=false",
		"-ingester.ring.store=inmemory", "-ingester.ring.replication-factor=1", "-ingester.ring.instance-addr=127.0.0.1",
		"-distributor.ring.store=inmemory", "-distributor.ring.instance-addr=127.0.0.1", "-ingester.ring.min-ready-duration=0s",
		"-memberlist.bind-addr=127.0.0.1", "-memberlist.bind-port="+freePort(t), "-ingester.out-of-order-blocks-external-label-enabled")
}

func TestThanos(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	thanos, bucket, sent := installed(t, "thanos"), t.TempDir(), history{}
	objects := fmt.Sprintf("--objstore.config={type: FILESYSTEM, config: {directory: %q}}", bucket)
	data, status, write := t.TempDir(), freeAddress(t), freeAddress(t)
	server := start(t, "http://"+status+"/-/ready", thanos, "receive", objects, "--tsdb.path", data,
		"--http-address", status, "--grpc-address", freeAddress(t), "--receive.capnproto-address", freeAddress(t), "--remote-write.address", write,
		"--label", `receive_replica="0"`, "--label", `cluster="eu"`)
	all := scrapes(time.Now().Add(-5*24*time.Hour), time.Now())
	// A tenant's first write opens its database, and is refused meanwhile.
	await(t, "the tenant is ready", func() bool { return tryPost("http://"+write+"/api/v1/receive", remotewrite.Encode(all[0])) == nil })
	sent.send(t, "http://"+write+"/api/v1/receive", all...)
	require.NoError(t, server.Stop(syscall.SIGTERM))
	_, err := rig.Command(t.Context(), thanos, "compact", objects, "--data-dir", t.TempDir(), "--http-address", status, "--consistency-delay", "0s")
	require.NoError(t, err)

	s := startStore(t, t.TempDir())
	output := s.mustImport(t, bucket)
	require.Contains(t, output, "downsampled")
	require.NotContains(t, output, "No other block")
	// A receiver that stops leaves its newest millisecond out of its last block.
	require.Contains(t, s.mustImport(t, "--label", "cluster=eu", "--label", "tenant_id=default-tenant", data), "Added 18 samples")
	s.requireExactly(t, sent, "cluster", "tenant_id")
}
