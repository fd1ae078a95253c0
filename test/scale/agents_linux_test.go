package scale

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

const (
	// playAgents is set for a process that plays one region's agents. In the test's own, their handshakes would
	// hold up the followers, and their sockets would pass its limit on files.
	playAgents = "TERRACE_TEST_PLAY_AGENTS"
	// One agent in lateEvery has lateURL as its address, and is reported as late.
	lateEvery, lateURL = 100, "late"
)

// orders are what such a process reads, and it writes an attempt for each call.
type orders struct {
	Controllers []string
	Agents      []seat
	Every       time.Duration
	Claim       bool
}

type attempt struct {
	Agent   string
	Took    time.Duration
	Failure string
	Reply   controlapi.EnrolReply
}

// playRegion has each agent try until it succeeds. As a real one does, it gives a call 4 s.
func playRegion(in io.Reader, out io.Writer) error {
	var (
		o      orders
		agents errgroup.Group
		mu     sync.Mutex
	)
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	enrol := func(of seat) error {
		credential, err := certs.Load(of.Certs, of.Identity)
		if err != nil {
			return err
		}
		client := of.client(credential, o.Controllers, new(tally))
		r := controlapi.EnrolRequest{Agent: of.ID, Region: of.Region, URL: "https://" + of.ID + ":12201", Budget: planner.DefaultAgentMemory}
		if of.Rank%lateEvery == 0 {
			r.URL = lateURL
		}
		if o.Claim {
			r.Member, r.Claim = of.ID, []plan.Source{plan.Source("host=" + fleet.HostName(of.Rank))}
		}
		for ; ; time.Sleep(time.Second) {
			ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
			began := time.Now()
			reply, err := controlapi.Ask(ctx, client, controlapi.Enrol, r)
			cancel()
			a := attempt{Agent: of.ID, Took: time.Since(began), Reply: reply}
			if err != nil {
				a.Failure = err.Error()
			}
			mu.Lock()
			err = json.NewEncoder(out).Encode(a)
			if mu.Unlock(); err != nil || a.Failure == "" {
				return err
			}
		}
	}
	began := time.Now()
	for i, of := range o.Agents {
		time.Sleep(time.Until(began.Add(time.Duration(i) * o.Every)))
		agents.Go(func() error { return enrol(of) })
	}
	return agents.Wait()
}

// enrol has the agents begin to call the controller at some rate, and returns when all have succeeded.
func (p *players) enrol(perSecond int, claim bool) {
	ctx, cancel := context.WithTimeout(p.Context(), time.Duration(len(p.agents)/perSecond)*time.Second+cluster.Patience/2)
	defer cancel()
	var regions errgroup.Group
	for agents := range slices.Chunk(p.agents, len(p.agents)/len(roundTrips)) {
		regions.Go(func() error {
			return p.enrolRegion(ctx, orders{p.controllers, agents, time.Duration(len(roundTrips)) * time.Second / time.Duration(perSecond), claim})
		})
	}
	assert.NoError(p, regions.Wait())
}

func (p *players) enrolRegion(ctx context.Context, o orders) error {
	input, err := json.Marshal(o)
	if err != nil {
		return err
	}
	region := exec.CommandContext(ctx, os.Args[0])
	region.Env = append(os.Environ(), playAgents+"=1", "GOMAXPROCS=2")
	region.Stdin, region.Stderr, region.SysProcAttr = bytes.NewReader(input), p.Output(), rig.DieWithParent()
	output, err := region.StdoutPipe()
	if err == nil {
		err = region.Start()
	}
	if err != nil {
		return err
	}
	var failure string
	for attempts := json.NewDecoder(output); ; {
		var a attempt
		if attempts.Decode(&a) != nil {
			break
		}
		if a.Failure != "" {
			failure = a.Failure
			p.enrolments.add(a.Took, 0, errors.New(failure))
			continue
		}
		p.enrolments.add(a.Took, 0, nil)
		assert.Equal(p, a.Agent, a.Reply.Member)
		p.mu.Lock()
		for _, e := range a.Reply.Claimed {
			p.claimed[e.Source], p.newest = e.Claims[0].Added, max(p.newest, e.Claims[0].Added)
		}
		p.mu.Unlock()
	}
	if err := region.Wait(); err != nil {
		return fmt.Errorf("%w; the last failure was: %s", err, failure)
	}
	return nil
}
