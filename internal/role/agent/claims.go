package agent

import (
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

const (
	stateFile = "state"
	// idleAfter is how long a source goes unwritten before its claim is released.
	idleAfter = 15 * time.Minute
	// lapseAfter is how long a member trusts its claims without storing a marker.
	// The controller waits much longer before it retires a silent member.
	lapseAfter = time.Hour
)

// status is what an agent knows of its claim on a source.
type status uint8

const (
	// unconfirmed: the controller may or may not list the claim. A write claims again.
	unconfirmed status = iota
	// confirmed: writes may be acknowledged.
	confirmed
	// releasing: a release may have been sent. It must be completed before the source is claimed again.
	releasing
	released
)

type claim struct {
	Status status
	// Epoch is the source's epoch when it was last claimed, or 0 if the member did not own it.
	Epoch uint64
	// Probed is set once earlier samples of the source have been looked for in the raw store, or need not be.
	Probed bool
	// Found is where such samples may lie, until a marker has covered them.
	Found pane.Spans
	// Released is when the claim was given up.
	Released int64

	// asked means that this process has heard from the controller who else writes the source.
	asked bool
	// contested is when the controller last said that a former owner may still be writing the source.
	contested time.Time
	// checked is when it last asked, whether or not it heard.
	checked time.Time
	// written is the last attempt to write the source, or else when this process learnt of the claim.
	written time.Time
}

// state is the contents of the state file.
type state struct {
	Agent, Member string
	SourceLabels  plan.SourceLabels
	// Place is where the member's name is valid. A disk of the first release has none.
	Place *place
	// Cloned means that the disk came from another machine, which may still run under the agent's id.
	Cloned bool
	// Ended are the last members that had this very folder, and so cannot be running any more.
	Ended []string `cbor:",omitempty"`
	// Began is when it first claimed a source on this disk, or 0. For a disk of an earlier release it is the time of its oldest sample.
	Began int64 `cbor:",omitempty"`
	// Emptied means that the member had claims when it began on this disk, and so may have written what the disk never had.
	Emptied bool
	// Origin is that of the folder which the file was written in.
	Origin durable.Origin `cbor:",omitzero"`
	// Restored is when the folder was found to be a copy, and 0 once a whole raw store has shown how much that lacks.
	Restored int64 `cbor:",omitempty"`
	// WithStore means that the store was in doubt then too, so Restored stays.
	WithStore bool `cbor:",omitempty"`
	// Short is the end of the last loss of the embedded store that it signed short for. A backup from before then lacks those writes too.
	Short int64 `cbor:",omitempty"`
	// MayHaveTwin is set from when the folder is found to be a copy, or Emptied, until the controller has met no twin at its URL.
	MayHaveTwin bool `cbor:",omitempty"`
	// MayBeSnapshot is the same for a folder that has turned up on another device or after a boot, on a machine with no cards.
	// That is nearly always a plain restart, so writes do not wait for a controller that is down.
	MayBeSnapshot bool `cbor:",omitempty"`
	// Relabelled means that the disk may have samples of sources that Claims lacks, since SourceLabels have changed.
	Relabelled bool `cbor:",omitempty"`
	// Forgot is the newest marker that the disk was ever found not to know.
	Forgot plan.Position
	Claims map[plan.Source]claim
}

// claims is the member's rights to write, and their file. It is safe for concurrent use.
type claims struct {
	disk Disk
	wall wall
	// enrolling is held across each call to the controller and the changes that follow from its reply.
	enrolling await.Gate
	saving    await.Gate
	// removed tells the clerk that the catalog takes the agent for gone.
	removed await.Signal

	mu sync.Mutex
	state
	// dirty means that the file is behind.
	dirty bool
	// doubts counts the times that all claims fell into doubt. A reply from before one confirms nothing.
	doubts uint64
	// shares counts the times that the member was told of another writer. A reply from before one may be wrong that it is alone.
	shares uint64
	// alive and aliveWall are when a marker was last stored, and newest the latest sample time seen up to then.
	alive     time.Time
	aliveWall int64
	newest    int64
	// wanted are the sources that writes are waiting to have claimed.
	wanted map[plan.Source]struct{}
	// probes are what the raw store had of sources whose claims are not yet confirmed.
	probes map[plan.Source]probe
	// withheld has when the raw store last refused to show a source.
	withheld map[plan.Source]time.Time
}

func newClaims(disk Disk, wall wall, s state) *claims {
	c := &claims{disk: disk, wall: wall, enrolling: await.NewGate(1), saving: await.NewGate(1), removed: await.NewSignal(), state: s, alive: time.Now()}
	// The file may have been read from the page cache, after an earlier process failed to sync it. So it is written anew
	// before any marker relies on it.
	c.dirty = true
	c.probes, c.withheld = map[plan.Source]probe{}, map[plan.Source]time.Time{}
	c.Claims = make(map[plan.Source]claim, len(s.Claims))
	for source, cl := range s.Claims {
		cl.written = time.Now()
		c.Claims[source] = cl
	}
	return c
}

// save returns once every change made before the call is durable.
func (c *claims) save() error {
	c.saving.MustEnter()
	defer c.saving.Leave()
	c.mu.Lock()
	if !c.dirty {
		c.mu.Unlock()
		return nil
	}
	c.dirty = false
	file, err := seal(c.state)
	c.mu.Unlock()
	if err == nil {
		err = c.disk.Replace(stateFile, file)
	}
	if err != nil {
		c.mu.Lock()
		c.dirty = true
		c.mu.Unlock()
	}
	return err
}

// update changes the claims on sources. The caller holds mu.
func (c *claims) update(sources []plan.Source, change func(*claim)) {
	for _, source := range sources {
		cl, known := c.Claims[source]
		if !known {
			cl.written = time.Now()
		}
		change(&cl)
		c.Claims[source], c.dirty = cl, true
	}
}

// where returns the sources whose claims pass a test, sorted. The caller holds mu.
func (c *claims) where(test func(plan.Source, claim) bool) []plan.Source {
	var sources []plan.Source
	for source, cl := range c.Claims {
		if test(source, cl) {
			sources = append(sources, source)
		}
	}
	slices.Sort(sources)
	return sources
}

// unknown returns the sources that have no claim of any status, in their order.
func (c *claims) unknown(sources []plan.Source) (unknown []plan.Source) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, source := range sources {
		if _, known := c.Claims[source]; !known {
			unknown = append(unknown, source)
		}
	}
	return unknown
}

// bytes is the memory that the sources take which have a claim, or are waiting for one.
func (c *claims) bytes() (total int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for source := range c.Claims {
		total += bytesOf(source)
	}
	for source := range c.wanted {
		total += bytesOf(source)
	}
	return total
}

// takeUp notes claims that only the controller knew of, so that they are released if they stay idle.
// The caller holds mu.
func (c *claims) takeUp(held []plan.Source) {
	c.update(slices.DeleteFunc(slices.Clone(held), func(source plan.Source) bool {
		cl, known := c.Claims[source]
		return known && cl.Status != released
	}), func(cl *claim) { cl.Status = unconfirmed })
}

// recall notes released claims that the disk does not know. A loss may take what was written under them. The caller holds mu.
func (c *claims) recall(ended map[plan.Source]int64) {
	for source, at := range ended {
		if _, known := c.Claims[source]; !known && at >= c.wall.now()-accepted {
			c.Claims[source], c.dirty = claim{Status: released, Released: at}, true
		}
	}
}

// doubt makes every source need the controller again. The caller holds mu.
func (c *claims) doubt() {
	c.doubts++
	held := c.where(func(_ plan.Source, cl claim) bool { return cl.Status == confirmed })
	c.update(held, func(cl *claim) { cl.Status = unconfirmed })
}

// forget records that the disk did not know a marker, and so may not know of a release either.
func (c *claims) forget(marker plan.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doubt()
	c.Forgot, c.dirty = max(c.Forgot, marker), true
}

// touch notes an attempt to write sources, with samples up to newest, and returns those without a confirmed claim.
//
// A long silence puts all claims in doubt. Each of three clocks can reveal one: the monotonic clock stops
// in a suspended machine, and the wall clock may be wrong, but the samples bring the sender's.
func (c *claims) touch(sources []plan.Source, newest int64) (lacking []plan.Source) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, wall := time.Now(), c.wall.now()
	silence := max(t.Sub(c.alive).Milliseconds(), wall-c.aliveWall, c.aliveWall-wall, newest-max(c.newest, c.aliveWall))
	if silence > lapseAfter.Milliseconds() {
		c.doubt()
		c.alive, c.aliveWall, c.newest = t, wall, newest
	}
	for _, source := range sources {
		cl, known := c.Claims[source]
		if known {
			cl.written = t
			c.Claims[source] = cl
		}
		if cl.Status != confirmed {
			lacking = append(lacking, source)
		}
	}
	return lacking
}

// marked records that a marker was stored at a time, for samples up to newest.
func (c *claims) marked(wall, newest int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.alive, c.aliveWall, c.newest = time.Now(), wall, max(c.newest, newest)
}

// found returns the earlier samples of sources that no marker has covered yet.
func (c *claims) found(sources []plan.Source) (spans pane.Spans) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, source := range sources {
		spans = spans.Union(c.Claims[source].Found)
	}
	return spans
}

// announced records that markers have covered spans, in a write of sources.
func (c *claims) announced(sources []plan.Source, spans pane.Spans) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sources = slices.DeleteFunc(slices.Clone(sources), func(s plan.Source) bool { return len(c.Claims[s].Found) == 0 })
	c.update(sources, func(cl *claim) { cl.Found = cl.Found.Subtract(spans) })
}

func (cl claim) idle() bool { return time.Since(cl.written) >= idleAfter }
