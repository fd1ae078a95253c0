package query

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/singleflight"
)

// A frozen raw store and a heavy query look alike: nothing arrives. So a request that has been waiting
// asks the store something trivial now and then, and gives up if even that goes unanswered.
const (
	probeEvery   = 2 * time.Second
	probeTimeout = 7 * time.Second
)

var errSilent = failf(Unavailable, "the raw store has not answered for %s; check that it is up, and try again", probeTimeout)

// watcher shares one probe among all the requests that wait on a store.
type watcher struct {
	store  storage.Queryable
	probes singleflight.Group
}

// watch calls giveUp with errSilent if the store falls silent before ctx ends. Most requests end, and call stop,
// before that takes a goroutine.
func (w *watcher) watch(ctx context.Context, giveUp context.CancelCauseFunc) (stop func() bool) {
	return time.AfterFunc(probeEvery, func() {
		for ctx.Err() == nil {
			if _, err, _ := w.probes.Do("", func() (any, error) { return nil, w.probe(context.WithoutCancel(ctx)) }); err != nil {
				giveUp(errSilent)
			}
			select {
			case <-ctx.Done():
			case <-time.After(probeEvery):
			}
		}
	}).Stop
}

// probe fails only for silence. A store that returns errors returns them to the requests too.
func (w *watcher) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	now := time.Now().UnixMilli()
	if q, err := w.store.Querier(now, now); err == nil {
		defer q.Close()
		set := q.Select(ctx, false, &storage.SelectHints{Start: now, End: now}, probeMatcher)
		set.Next()
		// Across a broken link the probe's own connection times out first, while the requests wait on older ones.
		if silence, ok := errors.AsType[net.Error](set.Err()); ok && silence.Timeout() {
			return silence
		}
	}
	return ctx.Err()
}

var probeMatcher = labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "terrace_no_such_metric")
