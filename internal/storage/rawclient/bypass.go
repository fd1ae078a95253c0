package rawclient

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A write that bypasses the agents is in the raw store and not in their copies. This file is how a store tells of such writes:
// Terrace's own stores a marker for each, and Cortex counts them apart from Terrace's. journal/direct-writes.md has the reasons.

const (
	// bypassWriter, with the number of a bucket of origins, is the writer of the embedded store's markers of direct writes.
	// There are few enough buckets that a full store need never refuse a marker.
	bypassWriter  = "@bypass-"
	bypassBuckets = 4096

	// publicPath is where senders write to Cortex. With http_prefix: /terrace, it takes the same writes at /terrace/push.
	publicPath, privatePath, privateRoute = "/api/v1/push", "../../../terrace/push", "terrace_push"
	requestsMetric                        = "cortex_request_duration_seconds"
)

// OriginOf returns the Origin of a source's series, if the source's name implies one.
func OriginOf(sourceLabels plan.SourceLabels, source plan.Source) (origin string, known bool) {
	name, value := source.Label()
	i := slices.Index(originLabels[:2], name)
	return value, i >= 0 && len(sourceLabels) > i && slices.Equal(sourceLabels[:i+1], originLabels[:i+1])
}

func bypassWriterOf(origin string) string {
	return bypassWriter + strconv.Itoa(int(crc32.ChecksumIEEE([]byte(origin))%bypassBuckets))
}

// BypassMarkers returns the series that record a direct write.
func BypassMarkers(written []Series, at plan.Position) (markers []Series) {
	buckets := map[string][]Series{}
	for _, s := range written {
		if len(s.Samples) > 0 {
			writer := bypassWriterOf(Origin(s.Labels))
			buckets[writer] = append(buckets[writer], s)
		}
	}
	for writer, series := range buckets {
		markers = append(markers, Marker{Writer: writer, Position: at, Changed: Hull(series)}.Series())
	}
	return markers
}

// Bypasses has the times of the samples that were written straight to the embedded store, by bucket.
type Bypasses map[string]pane.Spans

// Of returns the times at which a source may have got such samples.
func (b Bypasses) Of(sourceLabels plan.SourceLabels, source plan.Source) (times pane.Spans) {
	if origin, known := OriginOf(sourceLabels, source); known {
		return b[bypassWriterOf(origin)]
	}
	for _, some := range b {
		times = times.Union(some)
	}
	return times
}

// Bypasses reads the embedded store's markers of direct writes after a position. It also returns the last position.
func (r *Remote) Bypasses(ctx context.Context, after plan.Position) (Bypasses, plan.Position, error) {
	found, err := readMatching(ctx, r.withMarkers(), labels.MustNewMatcher(labels.MatchRegexp, writerLabel, bypassWriter+".+"), after)
	bypasses := Bypasses{}
	for writer, markers := range found {
		spans := make([]pane.Span, len(markers))
		for i, m := range markers {
			spans[i], after = m.Changed, max(after, m.Position)
		}
		bypasses[writer] = pane.Set(spans...)
	}
	return bypasses, after, err
}

// privateDoor sends a cluster's writes to a path of their own, if the store has it. Nobody has to be told of that path,
// so a sender that is given the same URL as Terrace still shows in the store's counters.
type privateDoor struct {
	mu     sync.Mutex
	open   bool
	probed time.Time
}

func (d *privateDoor) state() (open, due bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.open, !d.open && time.Since(d.probed) >= recheckAfter
}

func (d *privateDoor) set(open bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open, d.probed = open, time.Now()
}

// push sends a Remote Write request to a foreign store.
func (r *Remote) push(ctx context.Context, to *pool, body []byte) (*http.Response, error) {
	const version = "X-Prometheus-Remote-Write-Version"
	private := route{pool: to, path: privatePath, optional: true}
	open, due := r.door.state()
	if due && r.guard.identity != nil && strings.HasSuffix(to.urls[0].Path, publicPath) {
		// Only a receiver of Remote Write objects to the type. A proxy may answer anything else to a path that it does not know.
		resp, err := r.reach(unguarded(ctx), http.MethodPost, private, nil, http.Header{"Content-Type": {"text/plain"}})
		if err == nil {
			discard(resp)
		} else if errors.Is(err, errUnreachable) {
			return nil, err
		}
		open = hasStatus(err, http.StatusUnsupportedMediaType)
		r.door.set(open)
	}
	if open {
		if resp, err := r.post(ctx, private, body, version); !hasStatus(err, http.StatusNotFound) {
			return resp, err
		}
		r.door.set(false)
	}
	return r.post(ctx, route{pool: to}, body, version)
}

func hasStatus(err error, code int) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && status.status == code
}

// Intrusions is how many write requests a process of the store has had from others than the cluster's nodes.
type Intrusions struct {
	// Started tells one process from the next at its address.
	Started  int64
	Requests uint64
}

// Intrusions asks each address of a foreign ring for its count, and leaves out those that do not answer.
// It returns nil if the store does not count the cluster's own writes apart.
func (r *Remote) Intrusions(ctx context.Context, ring int) (map[string]Intrusions, error) {
	one := r.stores()[ring]
	if open, _ := one.door.state(); !open {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, machineTimeout)
	defer cancel()
	counts, answered := map[string]Intrusions{}, false
	var mu sync.Mutex
	var reads sync.WaitGroup
	for _, m := range one.machines {
		reads.Go(func() {
			families, _, err := m.counters.metrics(ctx, m.url)
			mu.Lock()
			defer mu.Unlock()
			if answered = answered || !Unavailable(err); families[requestsMetric] == nil {
				return
			}
			count := Intrusions{Started: startOf(families)}
			for _, requests := range families[requestsMetric].GetMetric() {
				for _, l := range requests.GetLabel() {
					if l.GetName() == "route" && takesWrites(l.GetValue()) {
						count.Requests += requests.GetHistogram().GetSampleCount()
					}
				}
			}
			counts[m.url.Host] = count
		})
	}
	if reads.Wait(); !answered {
		return nil, fmt.Errorf("%w: no machine of ring %d serves its metrics", errUnreachable, ring+1)
	} else if len(counts) == 0 {
		return nil, nil
	}
	return counts, nil
}

// takesWrites reports whether a route of Cortex is one by which another sender can store samples.
func takesWrites(route string) bool {
	return route != privateRoute && strings.HasSuffix(route, "push") || strings.Contains(route, "otlp") || route == "/distributor.Distributor/Push"
}
