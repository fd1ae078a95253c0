package agent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// checkLife is how long a check of the raw store is relied on. No machine is back from a loss of power so soon,
	// and one that is restarted faster gives itself away by a new connection.
	checkLife = 3 * time.Second
	// mendTime is how long agents are given to send again what a ring has lost.
	mendTime = 5 * time.Minute
)

var (
	errOwed      = errors.New("the raw store may have lost samples of a source that another agent wrote, and that agent has yet to send them again; retry")
	errUnchecked = errors.New("the controller has yet to check the raw store for lost writes; retry")
	errUnasked   = errors.New("no controller says whether the raw store has lost writes")
)

// watchedStore is what debts needs of rawclient.Remote.
type watchedStore interface {
	Connected() time.Time
	Rings() int
	Machines(ctx context.Context, ring int, afresh bool) []rawclient.Machine
}

// debts keeps an agent from trusting the raw store while that lacks samples which another agent must send again.
//
// Say that a host has moved from agent A to agent B, and a power cut takes what A wrote. Until A has sent it again, B would find no
// conflict with a different value for such a time, and that value would replace an acknowledged one. And a refill would copy the
// hole, and B would answer from it. What an agent wrote itself is in its own copy, so a source with one writer never waits.
type debts struct {
	member  string
	claims  *claims
	started time.Time
	// owed is Options.Owed, and store is nil unless the raw store is a remote one.
	owed  func(context.Context, controlapi.OwedRequest) (controlapi.OwedReply, error)
	store watchedStore

	mu sync.Mutex
	// verdicts are the controller's last words on the sources of rings that have had a loss. They count for mendTime.
	verdicts map[plan.Source]verdict
	// failed is when the controller last gave no answer.
	failed time.Time
}

type verdict struct {
	at   time.Time
	owed bool
}

// clearance is the controller's word that the store had all that others wrote of some sources.
type clearance struct {
	sources []plan.Source
	asked   time.Time
	losses  int64
}

// ask returns the sources that are owed, and a clearance for the rest.
func (d *debts) ask(ctx context.Context, sources []plan.Source) (clearance, []plan.Source, error) {
	if d.owed == nil || len(sources) == 0 {
		return clearance{}, nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, ownsTimeout)
	defer cancel()
	asked := time.Now()
	reply, err := d.owed(ctx, controlapi.OwedRequest{Member: d.member, Sources: sources, Within: min(checkLife, asked.Sub(d.connected()))})
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		d.failed = time.Now()
		return clearance{}, nil, fmt.Errorf("%w: %v", errUnasked, err) //nolint:errorlint // its code would pass for the store's
	}
	d.failed = time.Time{}
	maps.DeleteFunc(d.verdicts, func(_ plan.Source, v verdict) bool { return time.Since(v.at) > mendTime })
	for _, source := range sources {
		if owed := slices.Contains(reply.Owed, source); owed || reply.Losses > 0 && !reply.Unchecked {
			d.verdicts[source] = verdict{asked, owed}
		}
	}
	switch {
	case reply.Unchecked && len(reply.Owed) == 0:
		return clearance{}, nil, errUnchecked
	case reply.Unchecked:
		return clearance{}, sources, nil
	}
	return clearance{sources, asked, reply.Losses}, reply.Owed, nil
}

func (d *debts) connected() time.Time {
	if d.store == nil {
		return time.Time{}
	}
	return d.store.Connected()
}

// confirm follows a read. It fails if the store may have lost writes since the clearance, even if those have been sent again by now.
func (d *debts) confirm(ctx context.Context, c clearance) error {
	if len(c.sources) == 0 || time.Since(c.asked) < checkLife && d.connected().Before(c.asked) {
		return nil
	}
	again, _, err := d.ask(ctx, c.sources)
	if err == nil && (again.losses != c.losses || len(again.sources) == 0) {
		return errOwed
	}
	return err
}

// vet comes before a write is compared with the store, and returns what must follow the comparison.
// Writes go on without a controller, and the agent then judges by what it can see itself.
func (d *debts) vet(ctx context.Context, sources []plan.Source) (confirm func(context.Context) error, err error) {
	d.mu.Lock()
	paused := time.Since(d.failed) < ownsPause && d.connected().Before(d.failed)
	d.mu.Unlock()
	if !paused {
		c, owed, err := d.ask(ctx, sources)
		if len(owed) > 0 {
			return nil, errOwed
		} else if !errors.Is(err, errUnasked) {
			return func(ctx context.Context) error {
				if err := d.confirm(ctx, c); !errors.Is(err, errUnasked) {
					return err
				}
				return d.judge(ctx, sources)
			}, err
		}
	}
	return func(ctx context.Context) error { return d.judge(ctx, sources) }, d.judge(ctx, sources)
}

// judge stands in for the controller. It goes by its last word on a source, and by restarts of the store since then.
func (d *debts) judge(ctx context.Context, sources []plan.Source) error {
	d.claims.mu.Lock()
	shared := slices.DeleteFunc(slices.Clone(sources), func(s plan.Source) bool { return d.claims.Claims[s].Epoch == 1 })
	d.claims.mu.Unlock()
	var unheard time.Duration
	d.mu.Lock()
	owed := slices.ContainsFunc(sources, func(s plan.Source) bool { return d.verdicts[s].owed && time.Since(d.verdicts[s].at) < mendTime })
	for _, source := range shared {
		unheard = max(unheard, min(mendTime, time.Since(d.started), time.Since(d.verdicts[source].at)))
	}
	d.mu.Unlock()
	if !owed && (len(shared) == 0 || !d.restarted(ctx, unheard)) {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failed = time.Time{} // A controller that is back can end this wait.
	return errOwed
}

// restarted reports whether more machines of some ring have started within a time than the rest can cover for.
func (d *debts) restarted(ctx context.Context, within time.Duration) bool {
	for ring := 0; d.store != nil && ring < d.store.Rings(); ring++ {
		machines := d.store.Machines(ctx, ring, false)
		young := slices.DeleteFunc(slices.Clone(machines), func(m rawclient.Machine) bool { return m.Started == 0 || m.Uptime >= within })
		if len(young) > 1 || len(young) == 1 && len(machines) < rawclient.Replicated {
			return true
		}
	}
	return false
}
