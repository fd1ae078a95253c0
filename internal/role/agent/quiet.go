package agent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// The controller repeats a notice every 5 s. An agent looks for the next one rereadEvery, up to rereads times.
const rereadEvery, rereads = 6 * time.Second, 5

// breakSilence tells readers that the times which were sent again quietly have changed, unless none can have seen the hole.
//
// Sending again changes nothing in the agent's own copy, so only a stand-in can have made a pane that lacks those samples. Were each
// agent to report them as changes all the same, a fleet's last minutes would be stale for as long as any was sending, and graphs refused.
func (r *resender) breakSilence(ctx context.Context, notices []rawclient.Notice, after plan.Position) error {
	untold := r.untold
	if r.untold = nil; len(untold) == 0 || r.stayedGuarded(ctx, notices, after) {
		return nil
	}
	return r.mark(ctx, untold, false)
}

// stayedGuarded reports whether the controller vouches for each loss in a notice that it gives after this call began.
// An earlier one would not do: the controller may have stopped waiting for this agent, and let reads go on, while it was sending.
func (r *resender) stayedGuarded(ctx context.Context, notices []rawclient.Notice, after plan.Position) bool {
	before := map[noticeID]plan.Position{}
	for range rereads {
		limited, cancel := r.attempt(ctx, attemptTimeout)
		_, latest, err := rawclient.ReadNotices(limited, r.opts.Raw, r.member, after)
		if cancel(); err == nil {
			renewed := true
			for _, n := range notices {
				i := slices.IndexFunc(latest, func(l rawclient.Notice) bool { return idOf(l) == idOf(n) })
				if i < 0 || !latest[i].Guarded {
					return false
				}
				before[idOf(n)] = cmp.Or(before[idOf(n)], latest[i].Position)
				renewed = renewed && latest[i].Position > before[idOf(n)]
			}
			if renewed {
				return true
			}
		}
		if !await.Sleep(ctx, rereadEvery) {
			break
		}
	}
	return false
}
