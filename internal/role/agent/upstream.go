package agent

import (
	"context"
	"errors"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// upstream is the raw store as the writer sees it. All that differs from one kind of store to another is behind it,
// or in pacing.
type upstream interface {
	rawclient.Store
	// canonicalize gives series the values that the store would hold. It replaces their samples, and does not edit them.
	canonicalize([]rawclient.Series)
	// screen returns the samples of a batch that the store must not get, beside its conflicts.
	screen(b *batch, conflicts []rawclient.Refusal) []rawclient.Refusal
	// fences reports whether a marker keeps all earlier attempts out of the store.
	fences() bool
	// reserve readies the first attempt at a batch, which must end by ctx's deadline. It fails only with errNoTurn.
	// release undoes that if no attempt was made.
	reserve(ctx context.Context, b *batch) error
	release(ctx context.Context, b *batch)
	// send has the store decide on a batch's samples, and sets the batch's refusals. If the store can take
	// some of the markers in the same request, it stores those too. It returns the others.
	send(ctx context.Context, b *batch, markers []rawclient.Marker, attempt plan.Position) ([]rawclient.Marker, error)
	// rejects reports whether a failure of send may be about the batch, and not about the store.
	rejects(error) bool
	// committed is told of each batch that was stored and marked, and repeats says whether another needs no sending for that.
	committed(*batch)
	repeats(*batch) bool
	// noteRefusals is told of the samples that the store refused.
	noteRefusals([]rawclient.Refusal)
	exposure() exposure
}

// exposure is how long a write that the store has acknowledged can still be lost with its power, and how often to check for a loss.
// After trouble it is checked sooner, from firstLook on.
type exposure struct{ any, late, firstLook, lookEvery time.Duration }

// embedded is Terrace's own store. It takes samples and a marker at once, syncs them, and names every sample that it refuses.
type embedded struct {
	rawclient.Store
	member string
}

func (embedded) canonicalize([]rawclient.Series) {}

func (embedded) screen(*batch, []rawclient.Refusal) []rawclient.Refusal { return nil }

func (embedded) fences() bool { return true }

func (embedded) reserve(context.Context, *batch) error { return nil }
func (embedded) release(context.Context, *batch)       {}

func (e embedded) send(ctx context.Context, b *batch, markers []rawclient.Marker, attempt plan.Position) (_ []rawclient.Marker, err error) {
	var first *rawclient.Marker
	if len(markers) > 0 {
		first, markers = &markers[0], markers[1:]
	}
	if remote, ok := e.Store.(*rawclient.Remote); ok {
		var reply rawclient.ForwardReply
		reply, err = remote.WriteEncoded(ctx, b.series, b.body, first, rawclient.Attempt{Sender: e.member, Position: attempt})
		b.refusals, b.keepsPast = reply.Refusals, reply.KeepsPast && !b.doubted
	} else {
		b.refusals, err = e.Write(ctx, b.series, first)
	}
	return markers, err
}

func (embedded) rejects(err error) bool {
	return errors.Is(err, rawclient.ErrAnswered) || errors.Is(err, rawclient.ErrNothingStored)
}

func (embedded) committed(*batch)                 {}
func (embedded) repeats(*batch) bool              { return false }
func (embedded) noteRefusals([]rawclient.Refusal) {}
func (embedded) exposure() exposure {
	return exposure{firstLook: 250 * time.Millisecond, lookEvery: 10 * time.Second}
}
