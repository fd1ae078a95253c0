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

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// turnPause is the time between two requests for a turn that another agent has.
const turnPause = 50 * time.Millisecond

var errRival = errors.New("another agent is writing other samples of these series")

// rivals keeps two agents from acknowledging different values for one sample on a foreign store, which would take both.
// Neither of its means stops a write if it fails to answer: it is then left alone for ownsPause.
type rivals struct {
	agent, member string
	store         rawclient.Store
	claims        *claims
	wall          wall
	// sending is Agent.sending.
	sending await.Gate
	// reserve is Options.Reserve.
	reserve func(context.Context, controlapi.ReserveRequest) (bool, error)

	// heard is the last word in the store that was acted on, and sequence that of the last request for a turn.
	heard                      plan.Position
	sequence                   int64
	storeFailed, reserveFailed time.Time
}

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

// awaitTurn returns once no other agent is writing other samples of some series. The caller calls end if the store has decided on them.
// Otherwise they may still be on their way, and the turn lasts until the next, or until it expires.
func (r *rivals) awaitTurn(ctx context.Context, series []rawclient.Series) (end func(), _ error) {
	if r.reserve == nil || time.Since(r.reserveFailed) < ownsPause {
		return func() {}, nil
	}
	ask := func(request controlapi.ReserveRequest) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, ownsTimeout)
		defer cancel()
		r.sequence = max(r.sequence+1, time.Now().UnixNano())
		request.Agent, request.Sequence = r.agent, r.sequence
		return r.reserve(ctx, request)
	}
	for request := (controlapi.ReserveRequest{Series: digests(series), Span: rawclient.Hull(series)}); ; {
		granted, err := ask(request)
		switch {
		case granted:
			return func() { _, _ = ask(controlapi.ReserveRequest{}) }, nil // failing that, it expires
		case err != nil && ctx.Err() == nil:
			r.reserveFailed = time.Now()
			return func() {}, nil
		case !await.Sleep(ctx, turnPause):
			return nil, fmt.Errorf("%w: %w", errRival, ctx.Err())
		}
	}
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
