package rawclient

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// stampWriter's markers say which ring of how many a store is.
	stampWriter = "@rings"
	// restampAfter keeps the newest stamp within any store's retention.
	restampAfter = 12 * time.Hour
)

// rings is a raw store made of several that know nothing of each other. Each series is in one, by its Origin.
// Cortex sends each write and each read to every ingester of its ring, so a ring's cost grows with the square of its size.
// docs/formats/rings.md describes the placement.
type rings []*ring

type ring struct {
	remote *Remote
	// stamp is the span of the ring's stamps.
	stamp pane.Span
	// verified is when they were last found right, or nil.
	verified atomic.Pointer[time.Time]
	// scattered, unless it is nil, reports whether a source may have series here though this is not its ring.
	scattered func(plan.Source) bool
}

func dialRings(cfg Config) (*Remote, error) {
	reads, writes := strings.Split(cfg.URL, ";"), strings.Split(cfg.WriteURL, ";")
	if len(reads) != len(writes) {
		return nil, errors.New("--raw-url and --raw-write-url must list the same rings in the same order, with semicolons between them")
	}
	all := make(rings, len(reads))
	for i := range all {
		if cfg.URL, cfg.WriteURL = reads[i], writes[i]; cfg.WriteURL == "" {
			return nil, fmt.Errorf("--raw-write-url has no address for ring %d", i+1)
		}
		remote, err := Dial(cfg)
		if err != nil {
			return nil, err
		}
		all[i] = &ring{remote: remote, stamp: pane.Span{From: int64(i+1) * 1000, To: int64(len(all)) * 1000}}
	}
	return &Remote{rings: all}, nil
}

func (rs rings) of(origin string) *ring {
	return rs[crc32.ChecksumIEEE([]byte(origin))%uint32(len(rs))]
}

// holding returns the rings that may have series which satisfy the matchers.
func (rs rings) holding(matchers []*labels.Matcher) rings {
	for _, name := range originLabels {
		absent := false
		for _, m := range matchers {
			if m.Name != name {
				continue
			}
			values := m.SetMatches()
			if m.Type == labels.MatchEqual {
				values, absent = []string{m.Value}, absent || m.Value == ""
			}
			if (m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp) && len(values) > 0 && !m.Matches("") {
				return slices.DeleteFunc(slices.Clone(rs), func(r *ring) bool {
					return !slices.ContainsFunc(values, func(value string) bool {
						return rs.of(value) == r || name != writerLabel && r.scattered != nil && r.scattered(plan.Source(name+"="+value))
					})
				})
			}
		}
		if !absent {
			break
		}
	}
	return rs
}

// open returns the ring's client, once the ring is known to be the one that this node takes it for.
// A node with another list would miss samples without noticing.
func (r *ring) open(ctx context.Context) (*Remote, error) {
	if at := r.verified.Load(); at != nil && time.Since(*at) < restampAfter {
		return r.remote, nil
	}
	found, err := readWriters(ctx, r.remote.withMarkers(), []string{stampWriter}, 0)
	if err != nil {
		return nil, err
	}
	stamps, now := found[stampWriter], time.Now()
	if i := slices.IndexFunc(stamps, func(m Marker) bool { return m.Changed != r.stamp }); i >= 0 {
		return nil, fmt.Errorf("the raw store that is listed as ring %d of %d was written as ring %d of %d; list the rings as they were, since they cannot change",
			r.stamp.From/1000, r.stamp.To/1000, stamps[i].Changed.From/1000, stamps[i].Changed.To/1000)
	}
	if len(stamps) == 0 {
		if used, err := readMarkers(ctx, r.remote.withMarkers(), plan.CatalogWriter, 0); err != nil {
			return nil, err
		} else if len(used) > 0 {
			return nil, fmt.Errorf("the raw store that is listed as ring %d has been a whole cluster's; give each ring an empty store", r.stamp.From/1000)
		}
	}
	if len(stamps) == 0 || now.Sub(time.UnixMilli(int64(stamps[len(stamps)-1].Position))) > restampAfter {
		_, err := r.remote.Write(ctx, nil, &Marker{Writer: stampWriter, Position: plan.Position(now.UnixMilli()), Changed: r.stamp})
		// A node whose clock is far ahead cannot renew a stamp, and need not.
		if err != nil && len(stamps) == 0 {
			return nil, err
		}
	}
	r.verified.Store(&now)
	return r.remote, nil
}

// each calls f on the rings at once, and returns what each gave. It fails if any does.
func each[T any](ctx context.Context, rs rings, f func(context.Context, *ring) (T, error)) ([]T, error) {
	results := make([]T, len(rs))
	group, ctx := errgroup.WithContext(ctx)
	for i, r := range rs {
		group.Go(func() (err error) {
			if _, err = r.open(ctx); err == nil {
				results[i], err = f(ctx, r)
			}
			return err
		})
	}
	return results, group.Wait()
}

// write stores each series in its ring, and only then the marker in its own.
func (rs rings) write(ctx context.Context, series []Series, marker *Marker, checked bool) ([]Refusal, error) {
	shares := map[*ring]*attempt{}
	var used rings
	var share *attempt
	last := ""
	for i, s := range series {
		if origin := Origin(s.Labels); share == nil || origin != last {
			r := rs.of(origin)
			if shares[r] == nil {
				shares[r], used = new(attempt), append(used, r)
			}
			share, last = shares[r], origin
		}
		share.series, share.origin = append(share.series, s), append(share.origin, i)
	}
	refusals, err := each(ctx, used, func(ctx context.Context, r *ring) ([]Refusal, error) {
		refusals, err := r.remote.write(ctx, shares[r].series, nil, checked)
		for i := range refusals {
			refusals[i].Series = shares[r].origin[refusals[i].Series]
		}
		return refusals, err
	})
	if err == nil && marker != nil {
		var remote *Remote
		if remote, err = rs.of(marker.Writer).open(ctx); err == nil {
			_, err = remote.Write(ctx, nil, marker)
		}
	}
	if err != nil {
		return nil, err
	}
	return slices.Concat(refusals...), nil
}

// Describe stores series that have only metadata, in the ring that a writer needs anyway. Reads of metadata ask all rings.
func Describe(ctx context.Context, store Store, writer string, series []Series) (err error) {
	if r, ok := store.(*Remote); ok {
		if store, err = r.ring(ctx, RingOf(r, writer)); err != nil {
			return err
		}
	}
	_, err = store.Write(ctx, series, nil)
	return err
}

func (rs rings) markers(ctx context.Context, writer string, after plan.Position) ([]Marker, error) {
	remote, err := rs.of(writer).open(ctx)
	if err != nil {
		return nil, err
	}
	return remote.Markers(ctx, writer, after)
}

func (rs rings) now(ctx context.Context) (time.Time, error) {
	return rs[rand.N(len(rs))].remote.Now(ctx)
}

func (rs rings) metadata(ctx context.Context, metric string) (map[string][]metadata.Metadata, error) {
	found, err := each(ctx, rs, func(ctx context.Context, r *ring) (map[string][]metadata.Metadata, error) {
		return r.remote.Metadata(ctx, metric)
	})
	if err != nil {
		return nil, err
	}
	all := map[string][]metadata.Metadata{}
	for _, families := range found {
		for name, list := range families {
			for _, m := range list {
				if !slices.Contains(all[name], m) {
					all[name] = append(all[name], m)
				}
			}
		}
	}
	return all, nil
}
