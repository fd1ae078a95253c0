package pull

import (
	"cmp"
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// ShardBuild names swaths for a shard to evaluate and archive, and brings no panes. It answers once some are ready, or after BuildWait.
// The caller repeats it while it lacks any, so there is no build to start, stop or resume. No answer depends on it.
var ShardBuild = wire.Method[BuildRequest, BuildReply]{Name: "aggregator/build"}

const (
	// BuildWait is the longest that a shard keeps a BuildRequest waiting.
	BuildWait = 2 * time.Second
	// BuildLease is how long a shard may still begin a swath that nobody has named again.
	BuildLease = 10 * time.Second
	// MaxNamed is the most swaths that a BuildRequest has.
	MaxNamed = 256
)

// Swath is a strand over one of its stretches.
type Swath struct {
	_ struct{} `cbor:",toarray"`
	// Summary is the index of the strand's first, and End the stretch's last time.
	Summary int
	End     int64
	Coarse  bool
	// Priority is that of the pulls which wait for it.
	Priority schedule.Priority
}

// Compare gives the order in which all shards evaluate swaths. The newest go first, so each strand's come evenly throughout a pass.
func (s Swath) Compare(other Swath) int {
	return cmp.Or(
		cmp.Compare(s.Priority, other.Priority), cmp.Compare(other.End, s.End), cmp.Compare(s.Summary, other.Summary), compareFlags(other.Coarse, s.Coarse),
	)
}

// BuildRequest names the swaths of one plan that the caller lacks, and does not know to be ready on a shard.
type BuildRequest struct {
	Shard              int
	Generation, PlanID uint64
	Bounds             Bounds
	Swaths             []Swath
}

// BuildReply answers a BuildRequest.
type BuildReply struct {
	// Ready are those that the shard has archived, or will evaluate only for a pull.
	Ready []Swath
	// Oldest is the time of the shard's oldest sample, or math.MaxInt64.
	Oldest int64
}

// Build calls the aggregator that serves a shard. No other is tried, since it would evaluate what no pull asks it for.
func (r *Router) Build(ctx context.Context, aggregator string, request BuildRequest) (BuildReply, error) {
	ctx, cancel := context.WithTimeout(schedule.With(ctx, schedule.History), BuildLease)
	defer cancel()
	got, err := try(ctx, r, []string{aggregator}, nil, ShardBuild, request)
	return got.reply, err
}

// Bounds say which panes an engine keeps.
type Bounds struct {
	// Through is the newest time that is sealed.
	Through int64
	// ForgottenBefore is the time before which some log has deleted its samples, or math.MinInt64.
	ForgottenBefore int64
}

// History returns the panes of a summary that are kept.
func (b Bounds) History(s *plan.Summary) pane.Span {
	from := max(b.Through-s.History, b.ForgottenBefore+s.Reach)
	return s.Grid.Snap(pane.Span{From: from, To: b.Through})
}

// Older returns the part of the history that is behind the live panes.
func (b Bounds) Older(s *plan.Summary) pane.Span {
	span := b.History(s)
	span.To = min(span.To, s.Grid.Floor(b.Through-Recent.Milliseconds()))
	return span
}

// Wants returns those for the older panes of some summaries at some times, whichever engines hold them.
func (b Bounds) Wants(summaries []*plan.Summary, times pane.Spans, isCoarse bool) (wants []Want) {
	// Another engine may be a round behind, and so need a little more of the oldest.
	behind := Bounds{Through: b.Through - time.Minute.Milliseconds(), ForgottenBefore: b.ForgottenBefore}
	for _, s := range summaries {
		if ClassOf(s) == Parted { // Agents have room for only a few of its partitions at once.
			continue
		}
		past := pane.Span{From: behind.History(s).From, To: b.Older(s).To}
		for _, span := range times {
			span = span.Intersect(past)
			if isCoarse {
				span = MinutesWithin(span)
			}
			span = s.Grid.Snap(span)
			if !span.Empty() {
				wants = append(wants, Want{Key: s.Key, Span: span, Coarse: isCoarse})
			}
		}
	}
	return wants
}

// MinutesWithin returns the whole minutes of a span. They are a snapped span on every grid that has coarse steps.
func MinutesWithin(s pane.Span) pane.Span {
	minutes := pane.Grid{pane.CoarseStep}
	return pane.Span{From: minutes.Next(s.From-2) + 1, To: minutes.Floor(s.To)}
}
