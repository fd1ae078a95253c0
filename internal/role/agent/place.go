package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// placeTrusted is how long writes go on without another look at the machine. A clone of a running machine
	// takes longer than that to get onto the network under its own address.
	placeTrusted = int64(5 * time.Second / time.Millisecond)
	maxCards     = 64
	maxEnded     = 32
)

var errMoved = errors.New("this agent is no longer on the machine that it started on; it will enrol under a new name when restarted")

// place is where a member runs. Its name is valid only there.
//
// A disk may have been moved, or it may have been copied while the original runs on, and often nothing says which.
// Two processes under one name would mix their markers, and readers would ask only one of them for both their sources.
// So a disk that finds itself elsewhere gets a new name before it acknowledges anything.
type place struct {
	URL     string
	Machine plan.Machine
}

// machineOf reads the network cards from Linux's /sys/class/net. It leaves out those that have no device, such as
// a container's, and those with a random address: both change from one start to the next.
func machineOf(cards fs.FS) (m plan.Machine) {
	const random = "1"
	read := func(device, name string) string {
		text, _ := fs.ReadFile(cards, path.Join(path.Dir(device), name)) // a card that cannot be read is left out
		return strings.TrimSpace(string(text))
	}
	devices, _ := fs.Glob(cards, "*/device") // only a bad pattern fails
	for _, device := range devices[:min(len(devices), maxCards)] {
		if address := read(device, "address"); address != "" && read(device, "addr_assign_type") != random {
			m.Hardware = append(m.Hardware, address)
		}
	}
	return m
}

func (a *Agent) machine() plan.Machine {
	if a.opts.Machine == nil {
		return plan.Machine{}
	}
	return a.opts.Machine()
}

func (a *Agent) isAt(p *place) bool {
	return p != nil && p.URL == a.opts.URL && !p.Machine.Differs(new(a.machine()))
}

// checkPlace ends a process that was copied with its machine's memory, so that it starts again and gets its own name.
// It also fails while another agent has this one's place.
func (a *Agent) checkPlace() error {
	if err := a.opts.twins.err(); err != nil {
		return err
	}
	now, checked := a.wall.now(), a.placeChecked.Load()
	if now >= checked && now-checked < placeTrusted {
		return nil
	}
	if !a.isAt(a.claims.Place) {
		a.abort(errMoved)
		return errMoved
	}
	a.placeChecked.Store(now)
	return nil
}

// takeName asks the controller who the agent is at this place, given what the disk says, which may be nothing.
//
// A disk that says nothing is emptied, and is then an old disk like any other: one that knows none of its markers.
// One that was another member's keeps its samples and its log, which may be the only copy of writes that the raw
// store has lost. The new member vouches for none of them, and holds the claims as released, so that it can send them again.
func (a *Agent) takeName(ctx context.Context, s state, origin durable.Origin) (state, error) {
	request := controlapi.EnrolRequest{Empty: s.Member == ""}
	if s.Place == nil {
		request.Member = s.Member // The controller knows where that member was.
	}
	reply, err := a.call(ctx, request)
	if err != nil {
		return s, fmt.Errorf("enrolling at the controller: %w", err)
	}
	if reply.Member == "" || len(reply.SourceLabels) == 0 {
		return s, errors.New("the controller gave no member name or no source labels")
	}
	here := &place{URL: a.opts.URL, Machine: a.machine()}
	switch {
	case s.Member == "":
		if err := errors.Join(a.opts.Disk.RemoveSamples(), a.log.truncate(math.MaxUint64)); err != nil {
			return s, err
		}
		s = state{Agent: a.opts.ID, Member: reply.Member, SourceLabels: reply.SourceLabels, Emptied: len(reply.Held)+len(reply.Released) > 0, Claims: map[plan.Source]claim{}}
		s.MayHaveTwin = s.Emptied
		for _, source := range reply.Held {
			s.Claims[source] = claim{Status: unconfirmed}
		}
		for source, at := range reply.Released {
			s.Claims[source] = claim{Status: released, Released: at}
		}
	case reply.Member != s.Member:
		a.opts.Log.Warn("the data folder was written on another machine or at another address, so the agent is a new member", "was", s.Member, "is", reply.Member)
		if s.Ended = slices.DeleteFunc(s.Ended, func(name string) bool { return name == reply.Member }); s.isStill(origin, here) {
			s.Ended = append(s.Ended[max(0, len(s.Ended)-maxEnded):], s.Member)
		}
		s.MayHaveTwin = s.MayHaveTwin && len(reply.Held) > 0 // A name that is new is nobody else's.
		s.Member, s.Forgot, s.Cloned = reply.Member, 0, s.Cloned || s.Place != nil && s.Place.Machine.Differs(&here.Machine)
		for source := range s.Claims {
			s.Claims[source] = claim{Status: released, Released: a.wall.now()}
		}
	}
	if !slices.Equal(s.SourceLabels, reply.SourceLabels) {
		a.opts.Log.Warn("the cluster has other source labels than the data folder", "were", s.SourceLabels, "are", reply.SourceLabels)
		s.SourceLabels, s.Relabelled, s.Claims = reply.SourceLabels, true, nil
	}
	s.Place, s.Origin = here, origin
	file, err := seal(s)
	if err != nil {
		return s, err
	}
	return s, a.opts.Disk.Replace(stateFile, file)
}

// isStill reports whether the state is read in the folder that it was written in, whose lock only one process can have.
// A snapshot of the disk is on another device, or on another machine.
func (s state) isStill(origin durable.Origin, here *place) bool {
	switch {
	case origin.Folder == "" || origin.Folder != s.Origin.Folder || s.Place == nil || s.Place.Machine.Differs(&here.Machine):
		return false
	case origin.Boot != "" && origin.Boot == s.Origin.Boot:
		return origin.Device == s.Origin.Device
	}
	return len(s.Place.Machine.Hardware) > 0 && len(here.Machine.Hardware) > 0
}

// disown has the next start ask the controller who the agent is. The samples stay: they may be the only copy.
func (c *claims) disown() error {
	c.mu.Lock()
	c.Place, c.dirty = nil, true
	c.mu.Unlock()
	return c.save()
}

// findSources lets the agent send again what it wrote under other source labels.
func (a *Agent) findSources(ctx context.Context) error {
	c := a.claims
	c.mu.Lock()
	relabelled := c.Relabelled
	c.mu.Unlock()
	if !relabelled {
		return nil
	}
	found, all := map[plan.Source]int64{}, [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, "")}}
	if err := a.local.use(func(store Samples) error {
		return scan(ctx, store, all, storage.SelectHints{End: rawclient.EndOfTime, Func: "series"}, func(series storage.Series) error {
			found[a.sourceLabels.Of(series.Labels())] = a.wall.now()
			return nil
		})
	}); err != nil {
		return err
	}
	a.checkpointSoon() // the note is of the old labels
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recall(found)
	c.Relabelled, c.dirty = false, true
	return nil
}

// ownSource is the value of the source label on what the agent scrapes. A clone has the id of its original, and
// the same targets on localhost, so under that id their counters would be one series.
func (a *Agent) ownSource() string {
	if a.claims.Cloned {
		return a.member
	}
	return a.opts.ID
}
