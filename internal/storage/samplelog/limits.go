package samplelog

import (
	"cmp"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

var (
	// ErrWrongLog means that a write has a source of another log.
	ErrWrongLog = errors.New("the source belongs to another log")
	// ErrInvalid means that no log could accept the call.
	ErrInvalid = errors.New("invalid request")
	// ErrClock means that one clock accepts a sample that another would refuse for its age.
	// A sender drops what is refused, so one wrong clock must not be enough for that.
	ErrClock = errors.New("the clocks of the writer and of the raw node disagree")
)

const (
	// maxNameBytes bounds each field of a writer.
	maxNameBytes = 1 << 10
	// activeFor is how long after its newest sample a series is safe from limits.
	activeFor = time.Hour
)

// storableTimes keeps sums and differences of times far from overflow.
var storableTimes = pane.Span{From: -1 << 60, To: 1 << 60}

// Limits bounds the times that a log takes from ordinary writes. A zero field means its default.
type Limits struct {
	// Past and Future bound a sample's time against the clock: 106 hours and 10 minutes.
	// Future can only be lowered, since a gap must cover every sample that a lost record may have had.
	Past, Future time.Duration
}

func (l Limits) withDefaults() Limits {
	return Limits{
		Past:   cmp.Or(l.Past, 106*time.Hour),
		Future: min(cmp.Or(l.Future, objectlog.GapAfter), objectlog.GapAfter),
	}
}

// around returns the times that are accepted by a clock.
func (l *Limits) around(now time.Time) pane.Span {
	return pane.Span{From: now.Add(-l.Past).UnixMilli(), To: now.Add(l.Future).UnixMilli()}
}

// checkSeries returns why no log could keep a series, or nil.
func checkSeries(name labels.Labels, sourceLabels plan.SourceLabels) error {
	err := checkLabels(name)
	if err != nil || !replica.IsCopy(name) {
		return err
	}
	beats := replica.Beats([]series.Series{{Labels: name, Samples: []series.Sample{{}}}})
	if sourceLabels.Of(beats[0].Labels) != sourceLabels.Of(name) {
		return fmt.Errorf("it is a replica's, and its target does not include its source; give agents the store's source labels, %q", []string(sourceLabels))
	}
	return nil
}

// checkLabels returns why no block could hold a series, or nil.
func checkLabels(name labels.Labels) (err error) {
	if name.IsEmpty() {
		return errors.New("it has no labels")
	}
	if name.ByteSize() > segment.MaxLabelBytes {
		return fmt.Errorf("its labels take over %d bytes", segment.MaxLabelBytes)
	}
	previous := ""
	name.Range(func(l labels.Label) {
		if l.Name <= previous || l.Value == "" {
			err = fmt.Errorf("its label %.100q is empty, repeated or out of order", l.Name)
		}
		if !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value) {
			err = fmt.Errorf("its label %.100q is not valid UTF-8", l.Name)
		}
		previous = l.Name
	})
	return err
}
