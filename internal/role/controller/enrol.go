package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// admitMethod is the leader's half of an enrolment. The replica that was asked writes the marker,
// so agents can enrol while the leader alone is cut off from the raw store.
var admitMethod = wire.Method[controlapi.EnrolRequest, admission]{Name: "controller/admit"}

// agentCallsPerSecond is what one replica takes. Each holds a connection for some seconds if the raw store or the
// other replicas are down, so this also keeps a whole fleet that is retrying from using up a replica's files.
const agentCallsPerSecond, agentCallsAtOnce = 1000, 2500

func (c *controller) takeAgentCall() error {
	if c.agentCalls.Allow() {
		return nil
	}
	c.metrics.turnedAway.Inc()
	return wire.Errorf(wire.Busy, "controller %s takes %d calls a second from agents, and more than that are asking", c.node.ID, agentCallsPerSecond)
}

type admission struct {
	Reply controlapi.EnrolReply
	// Position is that of the catalog that Reply was read from.
	Position plan.Position
}

func (c *controller) enrol(ctx context.Context, r controlapi.EnrolRequest) (controlapi.EnrolReply, error) {
	if err := wire.CheckCaller(ctx, wire.Identity{Role: wire.Agent, ID: r.Agent}); err != nil {
		return controlapi.EnrolReply{}, err
	}
	if err := c.takeAgentCall(); err != nil {
		return controlapi.EnrolReply{}, err
	}
	a, err := admitMethod.Call(ctx, c.leader, wire.Peer{}, r)
	if err != nil {
		return controlapi.EnrolReply{}, err
	}
	if err := c.mark(ctx, a.Position); err != nil {
		return controlapi.EnrolReply{}, err
	}
	a.Reply.Marker = c.marks.last()
	// The reply carries the mark of this replica's copy, which may be behind the leader's.
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return a.Reply, c.replica.await(ctx, func() error {
		if c.replica.state == nil || c.replica.state.Position() < a.Position {
			return errJoining
		}
		return nil
	})
}

// whois implements controlapi.Whois.
func (c *controller) whois(ctx context.Context, r controlapi.WhoisRequest) (controlapi.Process, error) {
	if err := cmp.Or(wire.CheckCaller(ctx, wire.Identity{Role: wire.Agent, ID: r.Agent}), wire.CheckURL(r.URL), c.takeAgentCall()); err != nil {
		return controlapi.Process{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	found, _ := controlapi.AgentProcess.Call(ctx, c.node.Transport, wire.Peer{ID: r.Agent, URL: r.URL}, wire.Empty{}) // silence is an answer
	return found, nil
}

func (c *controller) admit(ctx context.Context, r controlapi.EnrolRequest) (a admission, err error) {
	if err := rules.CheckEnrol(r); err != nil {
		return a, err
	}
	// A large request takes several commits. It is idempotent, so any prefix of it is a state that a retry completes.
	part, release, claim := r, r.Release, r.Claim
	reports := c.reports.within(rules.DownAfter)
	for first := true; first || len(release)+len(claim) > 0; first = false {
		s := size{records: 1}
		part.Release, release = take(release, &s)
		part.Claim, claim = take(claim, &s)
		var name string
		if err := c.change(ctx, s, func(ch *rules.Change) error {
			if err := ch.CheckRoom(r.Agent, part.Claim, c.node.Memory.Usage().Ceiling, reports); err != nil {
				return err
			}
			ch.Expect(c.options.Aggregators)
			name = ch.Enrol(part)
			return nil
		}); err != nil {
			return a, err
		}
		part.Member = name
	}
	err = c.replica.peek(func(s *rules.State) {
		a = admission{Reply: s.Enrolled(part.Member, r.Claim), Position: s.Catalog().Position}
	})
	a.Reply.Contested = c.tellOwners(ctx, a.Reply)
	return a, err
}

// take splits off the sources that still fit in an edit, and adds them to its size.
func take(sources []plan.Source, s *size) (taken, rest []plan.Source) {
	n := 0
	for ; n < len(sources) && !s.full(); n++ {
		*s = s.plus(size{1, len(sources[n])})
	}
	return sources[:n], sources[n:]
}

// changeEach edits some sources, in as many commits as they take.
func (c *controller) changeEach(ctx context.Context, sources []plan.Source, edit func(*rules.Change, []plan.Source)) (err error) {
	for err == nil && len(sources) > 0 {
		var (
			s    size
			some []plan.Source
		)
		some, sources = take(sources, &s)
		err = c.change(ctx, s, func(ch *rules.Change) error {
			edit(ch, some)
			return nil
		})
	}
	return err
}

// expire is the duty that ages the cluster, and takes silent members and their sources out of the rosters.
func (c *controller) expire(ctx context.Context) {
	const every = 10 * time.Minute
	var (
		age   rules.Age
		since time.Time // when age was read; zero unless this replica led then
	)
	for await.Sleep(ctx, every) {
		var err error
		if !since.IsZero() && c.leads() {
			// A pause of this process is not counted: agents could not have enrolled through it.
			elapsed := min(time.Since(since), 2*every)
			err = c.do(ctx, func(ch *rules.Change) { ch.Grow(age, elapsed) })
		}
		var (
			probes  []rules.Probe
			expired []plan.Source
		)
		since = time.Time{}
		if err == nil {
			err = c.lead(ctx, func(s *rules.State) { age, since, probes, expired = s.Age(), time.Now(), s.Probes(), s.Expired() })
		}
		if err == nil {
			err = c.changeEach(ctx, expired, (*rules.Change).Expire)
		}
		if err == nil {
			err = c.probe(ctx, probes)
		}
		c.warn(ctx, "Cannot expire silent members", err)
	}
}

// probe looks for the markers of some members, and records what it finds.
func (c *controller) probe(ctx context.Context, probes []rules.Probe) error {
	const batch, readers, lately = 100, 4, 5 * time.Minute
	for some := range slices.Chunk(probes, batch) {
		reads, reading := errgroup.WithContext(ctx)
		reads.SetLimit(readers)
		for i := range some {
			reads.Go(func() (err error) {
				// Nearly every member has written lately, and that is a much shorter read.
				p, recent := &some[i], plan.Position(c.now()-lately.Milliseconds())
				p.Newest, err = c.newestMarker(reading, p.Member, max(p.After, recent))
				if err == nil && p.Newest == 0 && p.After < recent {
					p.Newest, err = c.newestMarker(reading, p.Member, p.After)
				}
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		if err := c.change(ctx, size{records: batchRecords}, func(ch *rules.Change) error {
			for _, p := range some {
				ch.Probed(p)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
