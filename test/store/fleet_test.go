//go:build linux

package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers"
)

var (
	fleetHosts = flag.Int("hosts", 250, "full hosts that write in BenchmarkFleet")
	fleetTime  = flag.Duration("for", time.Minute, "how long BenchmarkFleet measures; blocks are first built after half an hour")
)

const (
	hostsPerLog = 2500
	putDelay    = 40 * time.Millisecond
	// warmUp is for every host to connect and make its series.
	warmUp = 45 * time.Second
)

// BenchmarkFleet measures what a live fleet costs each store, and how soon it acknowledges. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	b.Run("bucket", func(b *testing.B) {
		logs := (*fleetHosts + hostsPerLog - 1) / hostsPerLog
		location := delayed(b, buckettest.StartMinIO(b).NewLocation(b))
		s := newSite(b, max(2, logs/4), *fleetHosts, "--bucket", location, "--logs", strconv.Itoa(logs), "--max-memory", fmt.Sprint(min(logs, 4)*6, "GiB"))
		s.awaitShares()
		f := startFleet(b, s.relay())
		f.measure(s.pids()...)

		killed := s.ownerOf(0)
		f.timeOutage("killed", func() { s.end(syscall.SIGKILL, killed) })
		s.start(killed)
		time.Sleep(5 * time.Minute) // Until then the next takeover would wait twice as long.
		paused := s.ownerOf(0)
		f.timeOutage("paused", func() { s.signal(syscall.SIGSTOP, paused) })
		s.signal(syscall.SIGCONT, paused)
		f.verify(s.admin)
	})
	b.Run("folder", func(b *testing.B) {
		s := newSite(b, 1, *fleetHosts)
		f := startFleet(b, s.relay())
		f.measure(s.pids()...)
		s.end(syscall.SIGKILL, s.nodes...)
		began := time.Now()
		s.start(s.nodes...)
		b.ReportMetric(time.Since(began).Seconds(), "s-to-start")
		f.verify(s.admin)
	})
	b.Run("tsdb", func(b *testing.B) {
		measurePeer(b, rig.DirectWrite, binary, "raw", "--data", b.TempDir(), "--listen")
	})
	b.Run("victoria", func(b *testing.B) {
		program, err := peers.Binary(peers.VictoriaMetrics)
		require.NoError(b, err)
		measurePeer(b, "", program, "-storageDataPath", b.TempDir(), "-httpListenAddr")
	})
}

// measurePeer writes straight to a program whose last argument is the flag for its address.
func measurePeer(b *testing.B, writeQuery, program string, args ...string) {
	address := freeAddress(b)
	start := func() *rig.Child {
		child, err := rig.Spawn(exec.Command(program, append(args, address)...), filepath.Join(b.TempDir(), "log"))
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, child.Stop(syscall.SIGKILL)) })
		awaitReady(b, child, address)
		return child
	}
	child := start()
	f := startFleet(b, []string{"http://" + address + "/api/v1/write" + writeQuery})
	f.measure(child.PID())
	f.stop()
	require.NoError(b, child.Stop(syscall.SIGKILL))
	began := time.Now()
	start()
	b.ReportMetric(time.Since(began).Seconds(), "s-to-start")
}

// delayed puts a proxy before a bucket, which holds each PUT for putDelay and any other request for half of that.
func delayed(b *testing.B, location string) string {
	u, err := url.Parse(location)
	require.NoError(b, err)
	query := u.Query()
	endpoint, err := url.Parse(query.Get("endpoint"))
	require.NoError(b, err)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 256}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		delay := putDelay / 2
		if r.Method == http.MethodPut {
			delay = putDelay
		}
		time.Sleep(delay)
		proxy.ServeHTTP(w, r)
	}))
	b.Cleanup(server.Close)
	query.Set("endpoint", server.URL)
	u.RawQuery = query.Encode()
	return u.String()
}

// relay returns a Remote Write URL for each host. Behind it is an agent's client, with its own certificate and connection.
func (s *site) relay() (urls []string) {
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	s.t.Cleanup(server.Close)
	for host := range *fleetHosts {
		client, self := s.agent(host)
		var newest atomic.Pointer[objectlog.Position]
		newest.Store(new(objectlog.Position))
		pass := func(r *http.Request) error {
			body, err := io.ReadAll(r.Body)
			if err != nil {
				return err
			}
			sent, err := remotewrite.Decode(body)
			if err != nil {
				return err
			}
			shown := *newest.Load()
			appended, err := client.Append(r.Context(), storeapi.Write{Writer: self, Series: sent, Newest: storeapi.Cut{shown.Log: shown}})
			if len(appended.Refusals)+len(appended.Verdicts) > 0 {
				s.t.Errorf("Host %d got %v and %v", host, appended.Refusals, appended.Verdicts)
			}
			for _, receipt := range appended.Receipts {
				newest.Store(&receipt.Position)
			}
			return err
		}
		mux.HandleFunc(fmt.Sprint("/", host), func(w http.ResponseWriter, r *http.Request) {
			err := pass(r)
			if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			}
		})
		urls = append(urls, fmt.Sprint(server.URL, "/", host))
	}
	return urls
}

func (s *site) pids() (pids []int) {
	for _, p := range s.nodes {
		pids = append(pids, p.PID())
	}
	return pids
}

func (s *site) ownerOf(log int) *process {
	logs, err := s.admin.Status(s.t.Context())
	require.NoError(s.t, err)
	return s.nodes[slices.IndexFunc(s.nodes, func(p *process) bool { return p.id == logs[log].Owner.ID })]
}

// liveFleet is simulated hosts that are writing.
type liveFleet struct {
	b      *testing.B
	writer *fleet.Writer
	stop   func()
}

func startFleet(b *testing.B, urls []string) *liveFleet {
	model := fleet.DefaultModel()
	model.Seed = uint64(time.Now().Unix() / 3600)
	writer, err := fleet.NewWriter(fleet.WriterConfig{Model: model, To: *fleetHosts, URLs: urls, Protocol: fleet.V1, Start: time.Now()})
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	var live errgroup.Group
	live.Go(func() error { return writer.Live(ctx) })
	time.Sleep(warmUp)
	return &liveFleet{b: b, writer: writer, stop: func() {
		cancel()
		require.NoError(b, live.Wait())
	}}
}

// report also prints a figure at once, since a run takes long.
func (f *liveFleet) report(value float64, unit string) {
	log.Printf("%s: %.4g %s", f.b.Name(), value, unit)
	f.b.ReportMetric(value, unit)
}

// usage returns the processor time that some processes have used, and their private memory.
func (f *liveFleet) usage(pids []int) (seconds float64, bytes uint64) {
	for _, pid := range pids {
		p, err := procfs.NewProc(pid)
		require.NoError(f.b, err)
		stat, statErr := p.Stat()
		status, statusErr := p.NewStatus()
		require.NoError(f.b, errors.Join(statErr, statusErr))
		seconds += stat.CPUTime()
		bytes += status.RssAnon
	}
	return seconds, bytes
}

func (f *liveFleet) measure(pids ...int) {
	began, samples := time.Now(), f.writer.Stats().Samples
	before, peak := f.usage(pids)
	for time.Since(began) < *fleetTime {
		time.Sleep(time.Second)
		_, bytes := f.usage(pids)
		peak = max(peak, bytes)
	}
	after, _ := f.usage(pids)
	seconds := time.Since(began).Seconds()
	acks := f.writer.Record().Progress(began, time.Now()).Acks
	f.report(float64(f.writer.Stats().Samples-samples)/seconds, "samples/s")
	f.report((after-before)/seconds, "cores")
	f.report(float64(peak>>20), "peak-MiB")
	f.report(fleet.Percentile(acks, 50).Seconds()*1000, "p50-ms")
	f.report(fleet.Percentile(acks, 99).Seconds()*1000, "p99-ms")
}

// timeOutage reports the longest that a write waited in the minute after a fault.
func (f *liveFleet) timeOutage(name string, fault func()) {
	began := time.Now()
	fault()
	time.Sleep(time.Minute)
	progress := f.writer.Record().Progress(began, time.Now())
	require.Zero(f.b, progress.Waiting, "hosts still cannot write")
	f.report(slices.Max(progress.Acks).Seconds(), "s-"+name)
}

// verify stops the fleet, and compares every acknowledged sample with the model.
func (f *liveFleet) verify(client *storeapi.Client) {
	f.stop()
	record := f.writer.Record()
	var verified atomic.Int64
	var checks errgroup.Group
	checks.SetLimit(8)
	for _, host := range record.Hosts {
		checks.Go(func() error {
			clock := record.Model.Clock(host.Host)
			from, to := clock.Time(host.First), clock.Time(host.AckedBefore(math.MaxInt64))
			stored, err := readSeries(f.b.Context(), client, fleet.HostName(host.Host), from, to)
			if err != nil {
				return err
			}
			for _, sent := range record.Model.Samples(host.Host, host.Host+1, from, to) {
				if !slices.EqualFunc(sent.Samples, stored[sent.Labels.String()], func(a, b series.Sample) bool { return a.T == b.T && a.Same(b) }) {
					return fmt.Errorf("the store's samples of %s differ from those that it acknowledged", sent.Labels)
				}
				verified.Add(int64(len(sent.Samples)))
			}
			return nil
		})
	}
	require.NoError(f.b, checks.Wait())
	f.report(float64(verified.Load()), "samples-verified")
}
