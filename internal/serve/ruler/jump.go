package ruler

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// When the cluster's clock jumps ahead and the senders' do not, their samples go on arriving, each as late as the jump.
// No wait could outlast that. So the jump is a break that lasts for as long as most hosts keep sending behind the clock,
// and a built-in alert stands for the alerts that wait.

// jumpPagesAfter lets a clock be set right before anybody is paged.
const jumpPagesAfter = 90 * time.Second

// jump follows the hosts after one.
type jump struct {
	// behind is how far most hosts are behind the clock, or 0 unless that is to page.
	behind atomic.Int64
	// The rest belong to followJump. median is the time of the middle host's last sample. They were first found behind
	// at began, that sample was first seen to follow another at advanced, and the store was last read at read.
	median, began, advanced, read time.Time
}

// followJump prolongs the break of a recent jump. If it cannot read the store, the break ends.
func (r *Ruler) followJump(ctx context.Context) {
	j, now, spans := &r.jump, r.env.Now(), r.breaks.current()[clockJump]
	if len(spans) == 0 || now.Sub(time.UnixMilli(spans.Hull().To)) >= recovery {
		j.behind.Store(0)
		j.median, j.began, j.advanced = time.Time{}, time.Time{}, time.Time{}
		return
	}
	if time.Since(j.read) < recountEvery {
		return
	}
	j.read = time.Now()
	jumped := time.UnixMilli(spans[len(spans)-1].From)
	median, err := medianSample(ctx, r.env.Fleet, later(jumped, j.median).Add(-dialect.Lookback), now)
	if err != nil {
		return
	}
	if j.median.IsZero() {
		j.began = time.Now()
	} else if median.After(j.median) {
		j.advanced = time.Now()
	}
	j.median = median
	behind := r.sealed().Sub(median)
	if behind < recovery || time.Since(j.advanced) >= recovery {
		j.behind.Store(0)
		return
	}
	r.breaks.note(clockJump, jumped, now)
	if time.Since(j.began) >= jumpPagesAfter {
		j.behind.Store(int64(behind))
	}
}

// medianSample returns the time of the middle one's last `up` among a sample of the hosts that have any in a span, or else zero.
// If none has, it goes by their other series.
func medianSample(ctx context.Context, fleet Fleet, from, to time.Time) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	hosts, err := fleet.SomeHosts(ctx, from)
	if err != nil {
		return time.Time{}, err
	}
	pulses, err := readPulses(ctx, fleet, hosts, from, to)
	if err == nil && len(pulses) == 0 && len(hosts) > 0 {
		anyMetric := pane.Selector{labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, "")}
		pulses, err = pulsesIn(ctx, fleet, Read{Sources: sourcesOf(hosts), Selector: anyMetric, From: from, To: to, Limit: mostSeries})
	}
	var lasts []time.Time
	for _, p := range pulses {
		if !p.ended {
			lasts = append(lasts, p.last)
		}
	}
	if err != nil || len(lasts) == 0 {
		return time.Time{}, err
	}
	slices.SortFunc(lasts, time.Time.Compare)
	return lasts[len(lasts)/2], nil
}
