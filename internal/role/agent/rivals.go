package agent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// turnPause is the time between two requests for a turn that another agent has.
const turnPause = 50 * time.Millisecond

var (
	errRival = errors.New("another agent is writing other samples of these series")
	// errNoTurn sends a batch that is not yet logged back to its senders.
	errNoTurn = errors.New("no turn yet")
)

// rivals keeps two agents from acknowledging different values for one sample on a foreign store, which would take both.
// Agents that share a source read the store before they write, so it is enough that contradicting writes do not overlap in time.
//
// Flags in the store see to that. They know nothing of series, so alone they would put all writes of a source in one line.
// The leader knows which writes agree, and gives those a turn together, and with it one key for their flags.
type rivals struct {
	agent, member string
	store         rawclient.Store
	flags         flags
	claims        *claims
	wall          wall
	sending       *sending
	// reserve is Options.Reserve.
	reserve func(context.Context, controlapi.ReserveRequest) (uint64, error)

	// heard is the last word in the store that was acted on, and sequence that of the last request for a turn.
	heard                      plan.Position
	sequence                   int64
	storeFailed, reserveFailed time.Time
}

// sending is whether samples may be on their way to a foreign store.
type sending struct {
	// gate is held during an attempt, and guards failed.
	gate await.Gate
	// failed is when one last ended without the store's decision.
	failed time.Time
}

// inDoubt reports whether a push of an earlier attempt may still land. The caller holds the gate, or is the writer.
func (s *sending) inDoubt() bool { return time.Since(s.failed) < afterlife }

// listen looks in the store for word of a second writer, which the controller leaves there if it cannot reach the agent.
// Word from before lapseAfter is not needed, since every claim is made again after so long a silence.
func (r *rivals) listen(ctx context.Context) {
	if time.Since(r.storeFailed) < ownsPause {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ownsTimeout)
	defer cancel()
	word, err := r.store.Markers(ctx, rawclient.SharedWriter(r.member), plan.Position(r.wall.now()-lapseAfter.Milliseconds()-noticeAge))
	if err != nil {
		r.storeFailed = time.Now()
	} else if n := len(word); n > 0 && word[n-1].Position != r.heard {
		r.heard = word[n-1].Position
		r.claims.shareAll()
	}
}

// turn is the time in which no other agent writes other samples of some series.
type turn struct {
	origins []string
	// granted means that the leader knows of it.
	granted bool
	// until is when its write must have ended.
	until time.Time
	// err is why it was not had.
	err error
}

// take returns a turn that lasts until ctx's deadline. With dense, samples at any time count as other.
// Unless it is patient, it fails with errNoTurn in place of waiting for an agent that may be dead.
func (r *rivals) take(ctx context.Context, series []rawclient.Series, dense, patient bool) *turn {
	ctx, cancel := context.WithTimeout(ctx, rawclient.LongestFlag-afterlife)
	defer cancel()
	t := &turn{origins: rawclient.Origins(series)}
	t.until, _ = ctx.Deadline()
	var key uint64
	if key, t.granted, t.err = r.awaitKey(ctx, series, dense, patient); t.err != nil {
		return t
	}
	firm := r.sending.inDoubt()
	// A store at its limit on series must still take samples of those that it has.
	if err := r.flags.raise(ctx, t.origins, key, firm, patient); err != nil && (!t.granted || !errors.Is(err, rawclient.ErrMarkerRefused)) {
		if t.err = err; t.granted && !firm {
			_, _ = r.ask(ctx, controlapi.ReserveRequest{}) // failing that, it lapses
		}
	}
	return t
}

// use calls write in a turn, and ends that.
// If write fails its samples may still be on their way, and the turn lasts until the next, or until it lapses.
func (r *rivals) use(ctx context.Context, t *turn, write func(context.Context) error) error {
	if t.err != nil {
		return t.err
	}
	ctx, cancel := context.WithDeadline(ctx, t.until)
	defer cancel()
	if err := write(ctx); err != nil {
		return err
	}
	r.end(ctx, t)
	return nil
}

func (r *rivals) end(ctx context.Context, t *turn) {
	if r.flags.lower(ctx, t.origins); t.granted {
		_, _ = r.ask(ctx, controlapi.ReserveRequest{}) // failing that, it lapses
	}
}

// awaitKey returns the key of a turn. Without a leader to grant one, it is a key that only the very same write has.
func (r *rivals) awaitKey(ctx context.Context, series []rawclient.Series, dense, patient bool) (key uint64, granted bool, _ error) {
	deadline, _ := ctx.Deadline()
	request := controlapi.ReserveRequest{Series: digests(series), Span: rawclient.Hull(series), Life: time.Until(deadline) + afterlife}
	if dense || slices.ContainsFunc(series, hasHistogram) { // Floats at any time may contradict histograms.
		request.Span = pane.Span{To: rawclient.EndOfTime}
	}
	for r.reserve != nil && time.Since(r.reserveFailed) >= ownsPause {
		key, err := r.ask(ctx, request)
		switch {
		case err == nil && key != 0:
			return key, true, nil
		case err != nil && ctx.Err() == nil:
			r.reserveFailed = time.Now()
		case !patient:
			return 0, false, errNoTurn
		case !await.Sleep(ctx, turnPause):
			return 0, false, fmt.Errorf("%w: %w", errRival, ctx.Err())
		}
	}
	all, _ := binary.Append(nil, binary.LittleEndian, request.Series) // It takes any slice of numbers.
	return xxhash.Sum64(all), false, nil
}

func (r *rivals) ask(ctx context.Context, request controlapi.ReserveRequest) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, ownsTimeout)
	defer cancel()
	r.sequence = max(r.sequence+1, time.Now().UnixNano())
	request.Agent, request.Sequence = r.agent, r.sequence
	return r.reserve(ctx, request)
}

// digests returns controlapi.ReserveRequest.Series. A series is hashed by its text, which is the same in every build.
func digests(batch []rawclient.Series) []uint64 {
	all := make([]uint64, 0, len(batch))
	var text []byte
	for _, series := range batch {
		text = text[:0]
		for _, s := range series.Samples {
			text = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(text, uint64(s.T)), math.Float64bits(s.F))
			if s.H != nil {
				text = fmt.Append(text, *s.H)
			}
		}
		all = append(all, xxhash.Sum64String(series.Labels.String())<<controlapi.DigestBits|xxhash.Sum64(text)>>(64-controlapi.DigestBits))
	}
	slices.Sort(all)
	return all
}
