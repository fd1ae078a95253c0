package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// trustPatience is how long a look waits to hear that the store is whole. The next notice may be waiting for it.
const trustPatience = time.Second

// sign stores the receipts for a notice: the agent's own last, since that one ends its work.
func (r *resender) sign(ctx context.Context, n rawclient.Notice, refused bool) error {
	if !n.OnlyAsks() && !r.kept.Load() {
		_ = r.greet(ctx) // A receipt proves nothing while the catalog takes the agent for one of an earlier release.
	}
	r.claims.mu.Lock()
	restored, ended, short := r.claims.Restored, r.claims.Ended, r.claims.Short
	r.claims.mu.Unlock()
	r.mu.Lock()
	formers := slices.Clone(r.arrivals.Former)
	r.mu.Unlock()
	// A disk learns that it is old from the markers in the store, and this loss may have taken just those.
	blind := !n.OnlyAsks() && restored > 0 && r.byOwnClock(n).From <= restored
	// A clone's member is newer than its folder. It is the original's writes that the folder may lack.
	renamed := slices.ContainsFunc(formers, func(f former) bool { return f.Left >= restored && !slices.Contains(ended, f.Member) })
	own := rawclient.Whole
	if n.OnlyAsks() && time.Since(r.mendedAt).Milliseconds() < noticeAge || !n.OnlyAsks() && (refused || n.Arrived.From < short || r.mayLack(n)) || blind && !renamed {
		own = rawclient.Short
	} else if forgot, err := r.forgot(ctx, n); err != nil {
		return fmt.Errorf("asking the controller whether the disk is an old one: %w", err)
	} else if forgot {
		own = rawclient.Short
	}
	if own == rawclient.Short && !n.OnlyAsks() && !r.opts.Foreign && n.Arrived.To > short {
		r.claims.mu.Lock()
		r.claims.Short, r.claims.dirty = n.Arrived.To, true
		r.claims.mu.Unlock()
		_ = r.claims.save() // the next write saves it, or is refused
	}
	err := r.insist(ctx, func(ctx context.Context) error {
		ctx, cancel := r.attempt(ctx, attemptTimeout)
		defer cancel()
		for _, f := range formers {
			if f.Outgrown || blind && renamed {
				continue
			}
			receipt := rawclient.Inherited
			if slices.Contains(ended, f.Member) {
				receipt = own
			}
			if err := n.Confirm(ctx, r.opts.Raw, f.Member, receipt); err != nil && !errors.Is(err, rawclient.ErrMarkerRefused) {
				return err
			}
		}
		return n.Confirm(ctx, r.opts.Raw, r.member, own)
	})
	if r.confirmed[idOf(n)] = err == nil; own == rawclient.Short && n.OnlyAsks() {
		r.mendedAt = time.Time{}
	} else if own == rawclient.Short {
		r.opts.Log.Error("the raw store may have lost writes of this agent that it cannot send again", "ring", n.Ring+1)
	}
	return err
}

// forgot reports whether the controller knows of a write in a loss that neither the disk nor the store had when this process started.
// A snapshot of a whole disk shows in no other way, so the receipt waits for the answer.
func (r *resender) forgot(ctx context.Context, n rawclient.Notice) (wrote bool, err error) {
	request := func() controlapi.WroteRequest {
		r.mu.Lock()
		defer r.mu.Unlock()
		return controlapi.WroteRequest{Member: r.member, After: r.sequence.known, Before: cmp.Or(r.sequence.first, math.MaxInt64)}
	}
	if r.opts.Wrote == nil || r.byOwnClock(n).From >= int64(request().Before) {
		return false, nil
	}
	for failures := 1; failures <= 3; failures++ {
		limited, cancel := context.WithTimeout(ctx, enrolTimeout)
		asked := request()
		wrote, err = r.opts.Wrote(limited, asked)
		if cancel(); err == nil && (!wrote || asked == request()) { // The process's own first write may have overtaken the question.
			break
		}
		r.pause(ctx, failures, nil)
	}
	return wrote, err
}

// trustRestored ends the doubt about a folder that is a copy, after a look that has found no notice to answer.
// If no loss is open either, the markers that the agent read at its start were all there, and the holdings say what it lacks.
//
// But if agents have just been asked to look, the store may have gone back with this folder, and another node may prove that at any time.
func (r *resender) trustRestored(ctx context.Context, asked bool) {
	c := r.claims
	c.mu.Lock()
	if c.Restored > 0 && asked && !c.WithStore {
		c.WithStore, c.dirty = true, true
	}
	settled := c.Restored == 0 || c.WithStore
	c.mu.Unlock()
	if settled {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, trustPatience)
	defer cancel()
	if r.opts.Gate != nil && r.opts.Gate.Whole(ctx, rawclient.RingOf(r.opts.Raw, r.member), 0) != nil {
		return
	}
	r.checkpointSoon() // Only the note keeps what those markers have shown.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Restored, c.dirty = 0, true
}

// mayLack reports whether the agent's copy may lack a sample that it acknowledged, and that a loss took.
func (r *resender) mayLack(n rawclient.Notice) bool {
	arrived := r.byOwnClock(n)
	sources, from := r.sourcesSince(arrived.From), arrived.From-r.exposure.late.Milliseconds()
	sources = slices.DeleteFunc(sources, func(s plan.Source) bool { return !rawclient.InRing(r.opts.Raw, r.sourceLabels, s, n.Ring) })
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := r.holdings.resendable()[0].From // A refill goes no further back.
	if r.holdings.Lacked < from || r.holdings.Lacked == 0 {
		kept = min(kept, r.arrivals.Trimmed)
	}
	if late := since(r.arrivals.Late, from).Union(since(r.arrivals.Marked, from)); len(sources) > 0 && len(late) > 0 && late[0].From < kept {
		return true // They have aged out.
	}
	// A refill makes up for a lost disk, unless it read the hole. No refill reads a ring from its loss until that is noticed and settled.
	noticed := n.Arrived.To + arrived.From - n.Arrived.From
	return r.holdings.Lacked >= from && r.holdings.Lacked > 0 && slices.ContainsFunc(sources, func(s plan.Source) bool {
		return len(r.holdings.owed(s)) > 0 || r.holdings.Debt.Paid[s].At > noticed
	})
}
