//go:build linux

package store

import (
	"errors"
	"flag"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

var (
	fleetHosts = flag.Int("hosts", 250, "full hosts that write in BenchmarkFleet")
	fleetTime  = flag.Duration("for", time.Minute, "how long BenchmarkFleet measures; blocks are first built after half an hour")
	fleetPast  = flag.Duration("backlog", 0, "history that the hosts of BenchmarkFleet send while they warm up")
	fleetSeed  = flag.Uint64("seed", uint64(time.Now().Unix()), "seed of the data of BenchmarkFleet")
	rawNodes   = flag.Int("nodes", 2, "raw nodes on the bucket")
	rawMemory  = flag.String("memory", "6GiB", "the ceiling of each raw node on the bucket")
)

const (
	hostsPerLog = 2500
	putDelay    = 40 * time.Millisecond
	// outageSpan is how long the fleet goes on after a fault.
	outageSpan = time.Minute
)

// BenchmarkFleet measures what a live fleet costs each store, how soon it acknowledges, and how soon it is back after a
// fault. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	b.Run("bucket", measureBucket)
	b.Run("folder", measureFolder)
	for _, name := range peerNames {
		b.Run(name, func(b *testing.B) { measurePeer(b, startPeer(b, name)) })
	}
}

// BenchmarkDay times the loading of a day of thin hosts into each store. Run it with -benchtime 1x.
func BenchmarkDay(b *testing.B) {
	b.Run("folder", func(b *testing.B) {
		s := newSite(b, 1, *fleetHosts)
		loadDay(b, job{Site: s.access()}, s.pids()...)
	})
	for _, name := range peerNames {
		b.Run(name, func(b *testing.B) {
			p := startPeer(b, name)
			loadDay(b, job{URL: p.writeURL}, p.PID())
		})
	}
}

func loadDay(b *testing.B, j job, pids ...int) {
	model := fleet.DefaultModel()
	model.Seed, model.Series, model.Even = *fleetSeed, 80, true
	j.Hosts = fleet.WriterConfig{Model: model, To: *fleetHosts, Protocol: fleet.V1, Start: time.Now().Add(-24*time.Hour - 30*time.Minute)}
	config, err := j.writerConfig()
	require.NoError(b, err)
	writer, err := fleet.NewWriter(config)
	require.NoError(b, err)
	b.ResetTimer()
	require.NoError(b, writer.Load(b.Context(), time.Now()))
	b.StopTimer()
	seconds, bytes := usage(b, pids)
	b.ReportMetric(float64(writer.Stats().Samples), "samples")
	b.ReportMetric(seconds, "core-s")
	b.ReportMetric(float64(bytes>>20), "MiB")
}

func measureBucket(b *testing.B) {
	logs := (*fleetHosts + hostsPerLog - 1) / hostsPerLog
	location := delayed(b, buckettest.StartMinIO(b).NewLocation(b))
	s := newSite(b, *rawNodes, *fleetHosts, "--bucket", location, "--logs", strconv.Itoa(logs), "--max-memory", *rawMemory)
	s.awaitShares()
	f := startFleet(b, job{Site: s.access()})
	steady := f.measure(s.pids()...)

	before := s.logs()
	faults := map[string]time.Time{"killed": time.Now()}
	s.end(syscall.SIGKILL, s.named(before[0].Owner.ID))
	time.Sleep(outageSpan)
	paused := s.undisturbedSince(before)
	if paused != nil {
		faults["paused"] = time.Now()
		s.signal(syscall.SIGSTOP, paused)
		time.Sleep(outageSpan)
		s.end(syscall.SIGKILL, paused)
	}
	f.stop()

	f.reportAcks(steady)
	for name, began := range faults {
		outage := f.record.Progress(began, began.Add(outageSpan))
		assert.Zero(b, outage.Waiting, "hosts still cannot write")
		f.report(slices.Max(outage.Acks).Seconds(), "s-"+name)
	}
	f.verify(s.admin)
}

func measureFolder(b *testing.B) {
	s := newSite(b, 1, *fleetHosts)
	f := startFleet(b, job{Site: s.access()})
	steady := f.measure(s.pids()...)
	s.end(syscall.SIGKILL, s.nodes...)
	f.stop()
	began := time.Now()
	s.start(s.nodes...)
	f.report(time.Since(began).Seconds(), "s-to-start")
	f.reportAcks(steady)
	f.verify(s.admin)
}

func measurePeer(b *testing.B, p *peer) {
	f := startFleet(b, job{URL: p.writeURL})
	steady := f.measure(p.PID())
	p.kill()
	f.stop()
	began := time.Now()
	p.start()
	f.report(time.Since(began).Seconds(), "s-to-start")
	f.reportAcks(steady)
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

func (s *site) pids() (pids []int) {
	for _, p := range s.nodes {
		pids = append(pids, p.PID())
	}
	return pids
}

func (s *site) named(id string) *process {
	return s.nodes[slices.IndexFunc(s.nodes, func(p *process) bool { return p.id == id })]
}

// undisturbedSince returns a node with samples that has taken no log meanwhile, or nil. A second takeover would wait twice as long.
func (s *site) undisturbedSince(before []storeapi.LogStatus) *process {
	logs := s.logs()
	disturbed := map[string]bool{}
	for i, log := range logs {
		if log.Epoch != before[i].Epoch {
			disturbed[log.Owner.ID] = true
		}
	}
	for _, log := range logs {
		if log.Series > 0 && !disturbed[log.Owner.ID] {
			return s.named(log.Owner.ID)
		}
	}
	return nil
}

// report also prints a figure at once, since a run takes long.
func (f *liveFleet) report(value float64, unit string) {
	log.Printf("%s: %.4g %s", f.b.Name(), value, unit)
	f.b.ReportMetric(value, unit)
}

// usage returns the processor time that some processes have used, and their private memory.
func usage(b *testing.B, pids []int) (seconds float64, bytes uint64) {
	for _, pid := range pids {
		p, err := procfs.NewProc(pid)
		require.NoError(b, err)
		stat, statErr := p.Stat()
		status, statusErr := p.NewStatus()
		require.NoError(b, errors.Join(statErr, statusErr))
		seconds += stat.CPUTime()
		bytes += status.RssAnon
	}
	return seconds, bytes
}

// span is a time in which the fleet was measured.
type span struct{ from, to time.Time }

// measure reports what some processes use. It also logs each minute, which shows when they built or merged blocks.
func (f *liveFleet) measure(pids ...int) span {
	began := time.Now()
	atStart, peak := usage(f.b, pids)
	atMinute, used := atStart, atStart
	for second := 1; time.Since(began) < *fleetTime; second++ {
		time.Sleep(time.Until(began.Add(time.Duration(second) * time.Second)))
		var bytes uint64
		used, bytes = usage(f.b, pids)
		peak = max(peak, bytes)
		if second%60 == 0 {
			log.Printf("%s: minute %d took %.1f core-seconds, and ended with %d MiB", f.b.Name(), second/60, used-atMinute, bytes>>20)
			atMinute = used
		}
	}
	f.report((used-atStart)/time.Since(began).Seconds(), "cores")
	f.report(float64(peak>>20), "peak-MiB")
	return span{began, time.Now()}
}

// reportAcks must follow stop.
func (f *liveFleet) reportAcks(s span) {
	progress := f.record.Progress(s.from, s.to)
	assert.Zero(f.b, progress.Waiting, "the store has not kept up")
	f.report(float64(len(progress.Acks))/s.to.Sub(s.from).Seconds(), "writes/s")
	f.report(fleet.Percentile(progress.Acks, 50).Seconds()*1000, "p50-ms")
	f.report(fleet.Percentile(progress.Acks, 99).Seconds()*1000, "p99-ms")
}

func (f *liveFleet) verify(client *storeapi.Client) {
	f.report(float64(readBack(f.b, client, f.record)), "samples-verified")
}
