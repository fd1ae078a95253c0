package controller

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

const (
	// hostsShown bounds the reads of the raw store that one look-up makes, and lookUpTimeout their time.
	hostsShown, lookUpTimeout = 5, 3 * time.Second
	// silentAfter is two scrapes at Prometheus's default interval.
	silentAfter = 2 * time.Minute
)

func (c *controller) hosts(ctx context.Context, r admin.HostsRequest) (admin.Hosts, error) {
	if r.Name = strings.TrimSpace(r.Name); r.Name == "" || len(r.Name) > plan.MaxSourceBytes {
		return admin.Hosts{}, wire.Errorf(wire.Invalid, "give the name of a host or an agent, in at most %d bytes", plan.MaxSourceBytes)
	}
	reply := admin.Hosts{Time: c.now(), Hosts: []admin.Host{}}
	var sourceLabels plan.SourceLabels
	err := c.survey(ctx, func(s survey) {
		found := s.Find(r.Name)
		reply.Total, sourceLabels = len(found), s.Catalog().SourceLabels
		for _, source := range found[:min(len(found), hostsShown)] {
			reply.Hosts = append(reply.Hosts, s.host(source))
		}
	})
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	var reads sync.WaitGroup
	for i := range reply.Hosts {
		reads.Go(func() {
			h := &reply.Hosts[i]
			switch last, err := evaluate.LastSample(ctx, c.raw, sourceLabels, h.Source, reply.Time); {
			case err != nil:
				h.State = admin.Unknown
			case reply.Time-last < silentAfter.Milliseconds():
				h.State, h.LastSample = admin.Reporting, last
			default:
				h.State, h.LastSample = admin.Silent, last
			}
		})
	}
	reads.Wait()
	return reply, err
}

func (c *controller) writers(_ context.Context, sources []plan.Source) (writers [][]plan.Member, err error) {
	if len(sources) > controlapi.MaxWritersAsked {
		return nil, wire.Errorf(wire.TooLarge, "ask for at most %d sources at once", controlapi.MaxWritersAsked)
	}
	if err := cmp.Or(c.takeAgentCall(), c.replica.trouble()); err != nil {
		return nil, err
	}
	err = c.replica.peek(func(s *rules.State) {
		for _, source := range sources {
			writers = append(writers, slices.DeleteFunc(s.WritersOf(source).Members, func(m plan.Member) bool { return m.Name == plan.DirectWriter }))
		}
	})
	return writers, err
}

// host returns what the catalog and the aggregators know of a source.
func (s survey) host(source plan.Source) admin.Host {
	w := s.WritersOf(source)
	h := admin.Host{Source: source, Shard: w.Shard, Region: s.Catalog().Shards[w.Shard].Region, Agents: []admin.HostAgent{}}
	for _, m := range w.Members {
		h.Agents = append(h.Agents, admin.HostAgent{Member: m.Name, URL: m.URL})
	}
	if !s.known(w.Shard) {
		return h
	}
	served := s.serving[w.Shard]
	switch h.Aggregator = served.by; {
	case slices.Contains(served.Late, w.Answering.Name):
		h.StandIn = "its agent does not answer"
	case w.Answering.Name != "":
	case len(w.Members) == 0:
		h.StandIn = "no agent writes it now"
	case len(w.Members) == 1:
		h.StandIn = "it is written straight to the raw store"
	default:
		h.StandIn = "it has several writers"
	}
	return h
}
