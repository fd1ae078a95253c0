//go:build linux

package soak

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/launch"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/faults/diary"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// blockSpan is the width of the raw store's smallest blocks, which start at its multiples.
const blockSpan = 2 * time.Hour

// processes returns the nodes, with their present pids.
func (s *soak) processes() []launch.ProcessInfo {
	var endpoints launch.Endpoints
	data, err := os.ReadFile(s.Config.EndpointsFile())
	assert.NoError(s.t, errors.Join(err, json.Unmarshal(data, &endpoints)))
	return endpoints.Processes
}

// spared says that a node is never ended, since a restart would hide its leaks. It may still be paused.
func spared(id string) bool { return strings.HasSuffix(id, "-0") || id == "agent-1" }

// rawRestartsEnd is when the raw store starts to be spared. There is only one, so it cannot be spared throughout.
func (s *soak) rawRestartsEnd() time.Time { return s.began.Add(*duration * 3 / 10) }

// faults returns a step that deals the next fault from a shuffled deck of each action on each role.
func (s *soak) faults() func(*rand.Rand) error {
	type card struct {
		action string
		role   wire.Role
	}
	var deck []card
	return func(random *rand.Rand) error {
		if len(deck) == 0 {
			// The embedded store is not meant to survive the loss of its disk, and restartRaw ends it.
			deck = []card{{"pause", wire.Raw}}
			for _, role := range []wire.Role{wire.Agent, wire.Aggregator, wire.Engine, wire.Controller} {
				deck = append(deck, card{"pause", role}, card{"kill", role}, card{"wipe", role}, card{"restore", role})
			}
			random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		c := deck[0]
		deck = deck[1:]
		n := pick(random, slices.DeleteFunc(slices.Clone(s.nodes), func(n launch.ProcessInfo) bool {
			return n.Role != c.role || c.action != "pause" && spared(n.ID)
		})...)
		length := pick(random, 5, 15, 25, 40, 70) * int(time.Second)
		return s.harm(c.action, n, func(ctx context.Context) error {
			switch c.action {
			case "pause":
				return s.paused(n.ID, func() error { time.Sleep(time.Duration(length)); return nil })
			case "wipe":
				return s.Wipe(ctx, n.ID)
			case "restore":
				return s.restore(ctx, n.ID)
			default:
				return s.Kill(ctx, n.ID)
			}
		})
	}
}

// rawHarm keeps a pause of the raw store and its restarts apart. Faults on other nodes overlap with both.
var rawHarm sync.Mutex

// harm makes a fault, and waits until the node, the writes and the summaries are over it.
func (s *soak) harm(action string, n launch.ProcessInfo, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), cluster.Patience)
	defer cancel()
	excuse := diary.Excuse{Fault: fmt.Sprint(action, " ", n.Role), Fail: []string{n.URL}, AllEnginesRefuse: n.Role == wire.Raw}
	if n.Role == wire.Raw {
		rawHarm.Lock()
	}
	s.note(excuse.Fault, "%s", n.ID)
	mended := s.diary.Begin(excuse)
	err := errors.Join(do(ctx), cluster.Await(n.ID+" is ready", func() error { return cluster.Ready(n.URL) }))
	if mended(); n.Role == wire.Raw {
		rawHarm.Unlock()
	}
	ready := time.Now()
	return errors.Join(err, s.awaitWrites(ready), s.awaitSummaries(ready, 0))
}

func (s *soak) paused(id string, meanwhile func() error) error {
	if err := s.pause(id); err != nil {
		return err
	}
	err := meanwhile()
	_, resumeErr := s.Signal(id, syscall.SIGCONT)
	return errors.Join(err, resumeErr)
}

func (s *soak) pause(id string) error {
	_, err := s.Signal(id, syscall.SIGSTOP)
	time.Sleep(200 * time.Millisecond) // Calls to the kernel that are under way still finish.
	return err
}

// backUp copies the disk of each node that may be restored, as a snapshot of a running machine would.
func (s *soak) backUp() error {
	for _, n := range s.nodes {
		if n.Role == wire.Raw || spared(n.ID) {
			continue
		}
		if err := s.paused(n.ID, func() error {
			_, err := rig.Command(s.t.Context(), "cp", "-a", s.disk(n.ID), s.disk(n.ID)+".old")
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// restore restarts a node on an old disk: the one that it had at the start, or when it was last restored.
func (s *soak) restore(ctx context.Context, id string) error {
	disk := s.disk(id)
	return errors.Join(s.pause(id), os.Rename(disk, disk+".new"), os.Rename(disk+".old", disk), os.Rename(disk+".new", disk+".old"), s.Kill(ctx, id))
}

// restartRaw ends the raw store at random, at each block boundary, and while it writes blocks.
func (s *soak) restartRaw(ctx context.Context, headFull time.Time) {
	ctx, cancel := context.WithDeadline(ctx, s.rawRestartsEnd())
	defer cancel()
	raw := s.nodes[slices.IndexFunc(s.nodes, func(n launch.ProcessInfo) bool { return n.Role == wire.Raw })]
	end := func(action string, signal syscall.Signal) error {
		return s.harm(action, raw, func(ctx context.Context) error { return s.End(ctx, raw.ID, signal) })
	}
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() {
		for await.Sleep(ctx, time.Until(time.Now().Add(time.Second).Truncate(blockSpan).Add(blockSpan-200*time.Millisecond))) {
			assert.NoError(s.t, end("at a block boundary kill", syscall.SIGKILL))
		}
	})
	// The head moves to blocks once it is full, or sooner if a restart has read old samples from the log into it.
	for _, from := range []time.Time{s.began, headFull} {
		others.Go(func() {
			for pause := time.Until(from); await.Sleep(ctx, pause); pause = 5 * time.Millisecond {
				if unfinished, _ := filepath.Glob(filepath.Join(s.disk("raw"), "tsdb", "*.tmp-for-creation")); len(unfinished) > 0 && cluster.Ready(raw.URL) == nil {
					assert.NoError(s.t, end("in a compaction kill", syscall.SIGKILL))
					return
				}
			}
		})
	}
	s.repeat(ctx, "raw restarts", *duration/20, func(random *rand.Rand) error {
		if random.IntN(3) == 0 {
			return end("terminate", syscall.SIGTERM)
		}
		return end("kill", syscall.SIGKILL)
	})
}

// requireNoCrash compares the ends that terrace up reported with those that the faults account for.
func (s *soak) requireNoCrash() {
	log, err := os.ReadFile(s.Config.LogFile())
	assert.NoError(s.t, err)
	ends := slices.DeleteFunc(s.diary.Faults(), func(fault string) bool { return strings.HasPrefix(fault, "pause") })
	assert.Equal(s.t, len(ends), strings.Count(string(log), "is being restarted"), "a node ended by itself: see %s", s.Config.LogFile())
}
