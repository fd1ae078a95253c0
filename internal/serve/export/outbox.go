package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	// heldBytes is about the most that the outbox holds. All of it is written to disk whenever it has changed.
	heldBytes = 16 << 20
	// suspectBytes is about what a held series takes apart from its labels and samples.
	suspectBytes = 128
	// receiverWindow is how far Prometheus and its kin let a sample lie behind their newest.
	receiverWindow = time.Hour
	// maxLead is how far the export goes ahead of a held sample.
	maxLead = receiverWindow / 2
)

// outbox sends batches, and holds the samples of those that are refused until a search has found which are to blame.
// Other series go on meanwhile. It is safe for concurrent use.
type outbox struct {
	to       *receiver
	witness  *witness
	file     statefile.Keeper[[]byte]
	maxBytes int64
	// allowance counts the samples that are refused alone. While it lasts, no streak is used.
	allowance *rate.Limiter

	// gate is held throughout a search. Its workers have different suspects, and share only the atomic fields and the streaks.
	gate     await.Gate
	suspects map[seriesHash]*suspect
	// parts has each suspect once, in the order in which they are searched.
	parts   []part
	streaks streaks
	scout   *scout

	bytes atomic.Int64
	// changes counts the samples that have come and gone, and saved is its value at the last save.
	changes atomic.Int64
	saved   int64
	givenUp atomic.Int64
}

// suspect is the held samples of one series. Newer ones queue behind them, since a receiver may insist on their order.
type suspect struct {
	series.Series
	hash  seriesHash
	since time.Time
	// refusals counts how often the first sample was refused alone, with another taken each time between.
	// The last of those answers came at refusedAt.
	refusals  int
	refusedAt ticket
}

// part is suspects of one origin that the search has not yet told apart.
type part []*suspect

func newOutbox(to *receiver, file statefile.Keeper[[]byte]) *outbox {
	return &outbox{
		to: to, witness: newWitness(to), file: file, maxBytes: heldBytes, allowance: rate.NewLimiter(allowancePerSecond, allowanceBurst),
		gate: await.NewGate(1), suspects: map[seriesHash]*suspect{},
	}
}

// deliver returns nil once each sample of a batch is taken or held.
func (o *outbox) deliver(ctx context.Context, all []series.Series) error {
	free, err := o.holdKnown(ctx, all)
	if err != nil || len(free) == 0 {
		return err
	}
	taken, err := o.to.offer(ctx, free)
	if err != nil || taken {
		return err
	}
	o.gate.MustEnter()
	defer o.gate.Leave()
	err = o.searchWhile(ctx, o.full)
	if err != nil {
		return err
	}
	o.hold(free...)
	return nil
}

// holdKnown holds the series that have held samples or a streak, and returns the others.
func (o *outbox) holdKnown(ctx context.Context, all []series.Series) (free []series.Series, err error) {
	o.gate.MustEnter()
	defer o.gate.Leave()
	if len(o.suspects) == 0 && o.streaks.empty() {
		return all, nil
	}
	var known []series.Series
	for _, one := range all {
		hash := labels.StableHash(one.Labels)
		if o.suspects[hash] != nil || o.streaks.has(hash) {
			known = append(known, one)
		} else {
			free = append(free, one)
		}
	}
	if len(known) == 0 {
		return all, nil
	}
	err = o.searchWhile(ctx, o.full)
	if err != nil {
		return nil, err
	}
	for _, one := range known {
		o.hold(one)
	}
	return free, nil
}

func (o *outbox) full() bool { return o.bytes.Load() > o.maxBytes }

// hold adds samples of one origin. The series that are new to the outbox make one part.
func (o *outbox) hold(all ...series.Series) {
	var added part
	for _, one := range all {
		hash := labels.StableHash(one.Labels)
		s := o.suspects[hash]
		if s == nil {
			s = &suspect{Series: series.Series{Labels: one.Labels}, hash: hash, since: time.Now()}
			o.suspects[hash] = s
			o.bytes.Add(s.overhead())
			added = append(added, s)
		}
		for _, sample := range one.Samples {
			o.insert(s, sample)
		}
	}
	if len(added) > 0 {
		o.parts = append(o.parts, added)
	}
}

func (s *suspect) overhead() int64 { return suspectBytes + int64(s.Labels.ByteSize()) }

func (o *outbox) insert(s *suspect, sample series.Sample) {
	at, found := series.Find(s.Samples, sample.T)
	if found {
		return
	}
	s.Samples = slices.Insert(s.Samples, at, sample)
	if at == 0 {
		s.refusals = 0
	}
	o.bytes.Add(int64(sample.Bytes()))
	o.changes.Add(1)
}

// remove drops a suspect's first samples.
func (o *outbox) remove(s *suspect, count int) {
	for _, sample := range s.Samples[:count] {
		o.bytes.Add(-int64(sample.Bytes()))
	}
	s.Samples, s.refusals = s.Samples[count:], 0
	o.changes.Add(int64(count))
}

// withoutSettled forgets the suspects that have no samples left.
func (o *outbox) withoutSettled(p part) part {
	return slices.DeleteFunc(p, func(s *suspect) bool {
		if len(s.Samples) > 0 {
			return false
		}
		delete(o.suspects, s.hash)
		o.bytes.Add(-s.overhead())
		return true
	})
}

// forgetSettled applies withoutSettled to all parts.
func (o *outbox) forgetSettled() {
	for i, p := range o.parts {
		o.parts[i] = o.withoutSettled(p)
	}
	o.parts = slices.DeleteFunc(o.parts, func(p part) bool { return len(p) == 0 })
}

// searchUntil uses the pause between two backlogs. It leaves out what was refused since the last pause, which a receiver
// that was only briefly wrong will then take whole.
func (o *outbox) searchUntil(ctx context.Context, deadline time.Time) error {
	o.gate.MustEnter()
	defer o.gate.Leave()
	err := o.search(ctx, bounds{heldBy: time.Now().Add(-pause), deadline: deadline})
	if err != nil || !slices.ContainsFunc(slices.Concat(o.parts...), o.lacksWitness) {
		return err
	}
	_, err = o.scout.whenStuck(ctx, o.to.repeatKnown)
	return err
}

// catchUp returns nil once samples of some time cannot make a held one too old.
func (o *outbox) catchUp(ctx context.Context, t int64) error {
	o.gate.MustEnter()
	defer o.gate.Leave()
	return o.searchWhile(ctx, func() bool { return len(o.suspects) > 0 && o.heldTimes().From+maxLead.Milliseconds() < t })
}

// heldTimes returns the times of the oldest and the newest held sample. It must not run beside a search's workers.
func (o *outbox) heldTimes() pane.Span {
	times := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	for _, s := range o.suspects {
		if len(s.Samples) > 0 {
			times = pane.Span{From: min(times.From, s.Samples[0].T), To: max(times.To, s.Samples[len(s.Samples)-1].T)}
		}
	}
	return times
}

// harmlessTime is the latest time of a held sample at which a probe leaves all others acceptable. The outbox must hold a sample.
func (o *outbox) harmlessTime() int64 {
	times := o.heldTimes()
	return min(times.To, times.From+maxLead.Milliseconds())
}

// searchWhile searches while the export has to wait for that. It fails if the search can get no further.
func (o *outbox) searchWhile(ctx context.Context, waiting func() bool) error {
	for waiting() {
		before := o.changes.Load()
		err := o.search(ctx, bounds{heldBy: time.Now()})
		if err != nil || !waiting() {
			return err
		}
		if o.changes.Load() != before {
			continue
		}
		taken, err := o.scout.whenStuck(ctx, o.scout.goAhead)
		if err != nil {
			return err
		}
		if taken {
			continue
		}
		last := o.to.latestRefusal()
		return fmt.Errorf("the receiver refuses every sample: %d %q", last.status, last.reason)
	}
	return nil
}

// save writes the held samples as the body of a Remote Write request. What the search has learned of them is not kept.
func (o *outbox) save() error {
	o.gate.MustEnter()
	defer o.gate.Leave()
	if o.changes.Load() == o.saved {
		return nil
	}
	var all []series.Series
	for _, s := range slices.Concat(o.parts...) {
		all = append(all, s.Series)
	}
	err := o.file.Save(remotewrite.Encode(all))
	if err != nil {
		return err
	}
	o.saved = o.changes.Load()
	return nil
}

// load must not run beside other methods.
func (o *outbox) load() error {
	body, err := o.file.Load()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	all, err := remotewrite.Decode(body)
	if err != nil {
		return err
	}
	byOrigin := map[origin][]series.Series{}
	for _, one := range all {
		byOrigin[originOf(one.Labels)] = append(byOrigin[originOf(one.Labels)], one)
	}
	for _, some := range byOrigin {
		for chunk := range slices.Chunk(some, batchSamples) {
			o.hold(chunk...)
		}
	}
	o.saved = o.changes.Load()
	return nil
}
