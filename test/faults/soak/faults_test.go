//go:build linux

package soak

import (
	"context"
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
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// spared says that a node is never ended, since a restart would hide its leaks. It may still be paused.
func spared(id string) bool { return strings.HasSuffix(id, "-0") || id == "agent-1" }

// rawRestartsEnd is when the raw store starts to be spared. There is only one, so it cannot be spared throughout.
func (s *soak) rawRestartsEnd() time.Time { return s.began.Add(*duration * 3 / 10) }

// faults returns a step that deals the next fault from a shuffled deck of each action on each role.
func (s *soak) faults() func(*rand.Rand) error {
	type card struct {
		action string
		role   string
	}
	var deck []card
	return func(random *rand.Rand) error {
		if len(deck) == 0 {
			// A store in a folder is not meant to survive the loss of its disk, and restartRaw ends it.
			deck = []card{{"pause", "raw"}}
			for _, role := range []string{"agent", "aggregator", "engine", "controller"} {
				deck = append(deck, card{"pause", role}, card{"kill", role}, card{"wipe", role}, card{"restore", role})
			}
			random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		c := deck[0]
		deck = deck[1:]
		n := pick(random, s.nodes.Of(c.role).Where(func(n *rig.Node) bool { return c.action == "pause" || !spared(n.ID) })...)
		length := pick(random, 5, 15, 25, 40, 70) * int(time.Second)
		return s.harm(c.action, n, func(ctx context.Context) error {
			switch c.action {
			case "pause":
				return n.Paused(func() error { time.Sleep(time.Duration(length)); return nil })
			case "wipe":
				return n.Wipe(ctx)
			case "restore":
				// The old disk is the one that it had at the start, or when it was last restored.
				return n.Restart(ctx, syscall.SIGKILL, n.Disk.Restore)
			default:
				return n.Kill(ctx)
			}
		})
	}
}

// rawHarm keeps a pause of the raw store and its restarts apart. Faults on other nodes overlap with both.
var rawHarm sync.Mutex

// harm makes a fault, and waits until the node, the writes and the summaries are over it.
func (s *soak) harm(action string, n *rig.Node, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(s.T.Context(), cluster.Patience)
	defer cancel()
	excuse := trial.Excuse{Fault: fmt.Sprint(action, " ", n.Role), Fail: []string{n.URL}, Roles: []string{n.Role}, AllEnginesRefuse: n.Role == "raw"}
	if n.Role == "raw" {
		rawHarm.Lock()
	}
	s.note(excuse.Fault, "%s", n.ID)
	mended := s.Begin(excuse)
	err := errors.Join(do(ctx), cluster.Await(n.ID+" is ready", func() error { return cluster.Ready(n.URL) }))
	mended()
	if n.Role == "raw" {
		rawHarm.Unlock()
	}
	ready := time.Now()
	return errors.Join(err, s.AwaitRetries(ready), s.AwaitSummaries(s.nodes.Of("engine"), ready, 0))
}

// backUp copies the disk of each node that may be restored, as a snapshot of a running machine would.
func (s *soak) backUp() error {
	for _, n := range s.nodes {
		if n.Role == "raw" || spared(n.ID) {
			continue
		}
		if err := n.Paused(n.Disk.BackUp); err != nil {
			return err
		}
	}
	return nil
}

// restartRaw ends the raw store at random, and while it writes blocks.
func (s *soak) restartRaw(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, s.rawRestartsEnd())
	defer cancel()
	raw := s.nodes.Of("raw")[0]
	end := func(action string, signal syscall.Signal) error {
		return s.harm(action, raw, func(ctx context.Context) error { return raw.Restart(ctx, signal, nil) })
	}
	var others sync.WaitGroup
	defer others.Wait()
	for _, from := range []time.Time{s.began, s.began.Add(*duration / 8), s.began.Add(*duration / 5)} {
		others.Go(func() {
			for pause := time.Until(from); await.Sleep(ctx, pause); pause = 5 * time.Millisecond {
				unfinished, _ := filepath.Glob(filepath.Join(string(raw.Disk), "scratch", "*"))
				if len(unfinished) > 0 && cluster.Ready(raw.URL) == nil {
					assert.NoError(s.T, end("in a cut kill", syscall.SIGKILL))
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
	assert.NoError(s.T, err)
	ends := slices.DeleteFunc(s.Faults(), func(fault string) bool { return strings.HasPrefix(fault, "pause") })
	assert.Equal(s.T, len(ends), strings.Count(string(log), "is being restarted"), "a node ended by itself: see %s", s.Config.LogFile())
}
