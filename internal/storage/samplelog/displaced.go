package samplelog

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// Reservations cannot cover every lost sample. If a resend finds another value in one's place, both were acknowledged,
// and only one can stay. The log keeps the one that it has, and records both for the admin who clears the gap.

// displacedValue is an acknowledged sample whose place another has taken.
type displacedValue struct {
	name       labels.Labels
	lost, kept series.Sample
}

func (v displacedValue) String() string {
	at := time.UnixMilli(v.lost.T).UTC().Format("2006-01-02T15:04:05.000Z")
	return fmt.Sprintf("%s at %s was %s, and is now %s", v.name, at, formatValue(v.lost), formatValue(v.kept))
}

func formatValue(s series.Sample) string {
	switch {
	case s.Stale():
		return "stale"
	case s.H != nil:
		return s.H.String()
	}
	return strconv.FormatFloat(s.F, 'g', -1, 64)
}

// recordDisplaced returns once each of some values is durable in the list of a gap, or is in the node's own log.
func (l *Log) recordDisplaced(ctx context.Context, values []objectlog.DisplacedValue) error {
	if len(values) == 0 {
		return nil
	}
	unlisted, err := l.objects.NoteDisplaced(ctx, values)
	for _, value := range unlisted {
		l.config.Logger.Warn("A resend has found another value in a lost sample's place.", "sample", value.Text)
	}
	return err
}
