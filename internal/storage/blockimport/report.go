package blockimport

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// Counts is what a store did with samples.
type Counts = samplelog.ImportResult

// Invalid is samples that were left out for one cause.
type Invalid struct {
	Cause   string
	Samples int64
	// Times covers them.
	Times pane.Span
	// Example is the series of one of them.
	Example labels.Labels
}

// Result is what an import did.
type Result struct {
	Counts
	// Disputed counts the samples whose copies in the input differ.
	Disputed int64
	Invalid  []Invalid
}

func (r *Result) add(other Result) {
	r.Added += other.Added
	r.Repeated += other.Repeated
	r.Conflicts += other.Conflicts
	r.Expired += other.Expired
	r.Disputed += other.Disputed
	for _, invalid := range other.Invalid {
		r.addInvalid(invalid)
	}
}

func (r *Result) addInvalid(invalid Invalid) {
	i := slices.IndexFunc(r.Invalid, func(known Invalid) bool { return known.Cause == invalid.Cause })
	if i < 0 {
		r.Invalid = append(r.Invalid, invalid)
		return
	}
	known := &r.Invalid[i]
	known.Samples += invalid.Samples
	known.Times = pane.Span{From: min(known.Times.From, invalid.Times.From), To: max(known.Times.To, invalid.Times.To)}
}

// String is lines for the operator.
func (r Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Added %s.\n", samplesText(r.Added))
	line := func(count int64, format string, more ...any) {
		if count > 0 {
			fmt.Fprintf(&text, format+"\n", append([]any{samplesText(count)}, more...)...)
		}
	}
	line(r.Repeated, "The store already had %s.")
	line(r.Conflicts, "Left out %s: the store has another value at the same time, and keeps it.")
	line(r.Expired, "Left out %s: the store's retention has already deleted their time.")
	for _, invalid := range r.Invalid {
		line(invalid.Samples, "Left out %s: %s. One is of %.300s.", invalid.Cause, invalid.Example)
	}
	line(r.Disputed, "The copies of %s differ. The commonest value was taken, or else that of the oldest block.")
	return text.String()
}

// Progress is how far an import has come.
type Progress struct {
	// Day is the one being imported. All before it are done.
	Day time.Time
	// Done is from 0 to 1, by the time that the blocks cover.
	Done float64
	Counts
}

// String is a line for the operator.
func (p Progress) String() string {
	return fmt.Sprintf("%5.1f%%  %s  %s added, %s already there", 100*p.Done, p.Day.Format(time.DateOnly), samplesText(p.Added), humanize.Comma(p.Repeated))
}

// String is lines for the operator.
func (p *Plan) String() string {
	var text strings.Builder
	streams := p.streams()
	for _, name := range slices.Sorted(maps.Keys(streams)) {
		s := streams[name]
		fmt.Fprintf(&text, "%s with external labels %s, %s\n", english.Plural(len(s.blocks), "block", ""), name, spanText(s.covered.Hull()))
	}
	if !p.options.AsShown && slices.ContainsFunc(p.Blocks, func(b Block) bool { return b.Labels.IsEmpty() && b.origin.tenant == "" && !b.origin.embedded }) {
		text.WriteString("Prometheus keeps no external labels in its blocks. If it sends any, give them with --label.\n")
	}
	for _, logged := range p.Logged {
		fmt.Fprintf(&text, "The logs of %s have %s.\n", logged.Dir, samplesText(logged.Samples))
		if logged.Unnamed > 0 {
			fmt.Fprintf(&text, "Skipping %s there whose series no record names, as the server would.\n", samplesText(logged.Unnamed))
		}
	}
	for _, path := range p.Damaged {
		fmt.Fprintf(&text, "%s has lost records. Only its whole ones are imported.\n", path)
	}
	for _, skipped := range p.Skipped {
		fmt.Fprintf(&text, "Skipping %s: %s.", skipped.Dir, skipped.Reason)
		for _, span := range skipped.Uncovered {
			fmt.Fprintf(&text, " No other block has its time %s.", spanText(span))
		}
		text.WriteByte('\n')
	}
	return text.String()
}

func samplesText(count int64) string {
	return humanize.Comma(count) + " " + english.PluralWord(int(count), "sample", "")
}

func spanText(span pane.Span) string {
	return fmt.Sprintf("from %s until %s", timeText(span.From), timeText(span.To+1))
}

func timeText(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
