package objectlog_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// A seed replays exactly only under: go run ./test/faults/simulation/run --log --first SEED --seeds 1 --verbose
var (
	firstSeed = flag.Uint64("first", 1, "the simulation's first seed")
	seeds     = flag.Uint64("seeds", 8, "how many seeds to simulate")
	_         = flag.Bool("steady", false, "the runtime makes no choices by chance, as in test/faults/simulation/run")
)

// TestSimulation has three nodes take a log from each other, write, read and make checkpoints, while their requests are
// late, lost and repeated. With an even seed the bucket also loses objects, goes back in time, and is restored.
func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+longtest.Size(2, *seeds); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			inWorld(t, func(t *testing.T, w *world) {
				s := &simulation{world: w, checker: newChecker(t), random: rand.New(rand.NewPCG(seed, 0)), lossy: seed%2 == 0}
				s.run()
			})
		})
	}
}

type simulation struct {
	*world
	checker *checker
	lossy   bool
	haste   int // How often each random time is halved.

	mu     sync.Mutex
	random *rand.Rand
}

func (s *simulation) intN(n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.random.IntN(n)
}

// upTo favours short times, and has some long ones.
func (s *simulation) upTo(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.intN(int(limit)))>>(s.haste+s.intN(5))
}

// repeat calls do at random intervals until ctx ends.
func (s *simulation) repeat(ctx context.Context, longest time.Duration, do func()) {
	for await.Sleep(ctx, s.upTo(longest)) {
		do()
	}
}

// newPath returns an unreliable path to the bucket. Some are fast enough for a takeover within another's one request.
func (s *simulation) newPath() *buckettest.Faulty {
	random := buckettest.Random(uint64(s.intN(1<<30)), float64(s.intN(15))/100, s.upTo(30*time.Second))
	return buckettest.NewFaulty(s.Memory, faster(1<<s.intN(7), random))
}

func faster(times time.Duration, plan buckettest.Plan) buckettest.Plan {
	return func(r buckettest.Request) buckettest.Fault {
		fault := plan(r)
		fault.Before /= times
		fault.After /= times
		fault.Smear /= times
		return fault
	}
}

func (s *simulation) run() {
	var earlier *saved
	for range 3 {
		snapshot := s.runUntilPowerCut(s.upTo(40*time.Second) + 10*time.Second)
		if earlier == nil || s.intN(2) == 0 {
			earlier = snapshot
		}
		if s.lossy && s.intN(2) == 0 {
			s.t.Log("The bucket goes back to a snapshot.")
			s.Revert(earlier.Memory)
			s.checker.wentBack(earlier.due)
			earlier = nil
		}
	}
	s.checkRecovery()
}

// saved is a backup or a snapshot, with the promises that it must keep.
type saved struct {
	*buckettest.Memory
	due []*promise
}

// runUntilPowerCut runs everything for a while, and stops it all at once. It returns a snapshot from along the way.
func (s *simulation) runUntilPowerCut(duration time.Duration) *saved {
	ctx, cancel := context.WithTimeout(s.t.Context(), duration)
	defer cancel()
	var actors sync.WaitGroup
	defer actors.Wait()
	for range 3 {
		path := s.newPath()
		actors.Go(func() {
			s.repeat(ctx, 10*time.Second, func() { s.own(ctx, path) })
			path.Wait()
		})
		actors.Go(func() { s.repeat(ctx, 30*time.Second, func() { s.pause(ctx, path) }) })
	}
	actors.Go(func() { s.repeat(ctx, time.Second, func() { s.checker.audit(s.Memory) }) })
	actors.Go(func() { s.repeat(ctx, 10*time.Second, func() { s.operate(ctx) }) })

	time.Sleep(duration - s.upTo(duration))
	for {
		due := s.checker.due()
		snapshot := s.Clone()
		if len(snapshot.Keys("restoring")) == 0 {
			return &saved{Memory: snapshot, due: stillDue(due)}
		}
		time.Sleep(time.Second)
	}
}

func (s *simulation) pause(ctx context.Context, path *buckettest.Faulty) {
	path.Pause()
	defer path.Resume()
	await.Sleep(ctx, s.upTo(8*time.Second))
}

// own takes the log, whether or not its owner is alive, and uses it until it is deposed, is killed or hands it over.
func (s *simulation) own(ctx context.Context, path *buckettest.Faulty) {
	tenure := s.checker.beginTenure()
	o, err := takeLog(ctx, path, 0, objectlog.Options{Interval: s.upTo(100 * time.Millisecond), DeleteAfter: 1})
	if err != nil {
		s.t.Log(err)
		return
	}
	defer o.Close()
	s.t.Logf("%s: epoch %d has record %d.", time.Now().Format("04:05.000"), o.Epoch(), o.Applied().Position.Seq)

	life, end := context.WithTimeout(ctx, s.upTo(40*time.Second))
	defer end()
	var clients sync.WaitGroup
	client := func(call func(context.Context, *owner, tenureID) error, longest time.Duration) {
		clients.Go(func() {
			s.repeat(life, longest, func() {
				patience, cancel := context.WithTimeout(life, s.upTo(10*time.Second))
				defer cancel()
				err := call(patience, o, tenure)
				if err != nil && o.Err() != nil {
					end()
				}
			})
		})
	}
	pace := s.upTo(5*time.Second) + 100*time.Millisecond
	for range 3 {
		client(s.checker.write, pace)
	}
	client(s.checker.read, pace)
	client(s.checker.read, pace)
	client(s.show, 2*pace)
	client(s.cut, 4*time.Second)
	client(s.checker.clearGaps, 20*time.Second)
	<-life.Done()
	if s.intN(3) == 0 {
		s.t.Logf("Epoch %d is released: %v", o.Epoch(), o.Release(ctx, objectlog.Owner{}))
	}
	clients.Wait()
}

func (s *simulation) cut(ctx context.Context, o *owner, _ tenureID) error {
	items := o.all()
	return o.cutSlowly(ctx, items[:max(0, len(items)-s.intN(3))], s.upTo(3*time.Second))
}

// show shows the owner a position that some owner gave out, most often a recent one.
func (s *simulation) show(ctx context.Context, o *owner, _ tenureID) error {
	all := s.checker.all()
	if len(all) == 0 {
		return nil
	}
	return s.checker.show(ctx, o, all[len(all)-1-s.intN(len(all))>>s.intN(8)])
}

// operate makes a backup. On a lossy seed it may restore that later, or harm an object instead.
func (s *simulation) operate(ctx context.Context) {
	if s.lossy && s.intN(3) > 0 {
		s.harm()
		return
	}
	backup := s.backUpSlowly()
	if backup == nil || !s.lossy || !await.Sleep(ctx, s.upTo(10*time.Second)) {
		return
	}
	// A deletion of `store` that arrives after a restore has ended would need the operator, so none is late here.
	path := buckettest.NewFaulty(s.Memory, buckettest.Latency(s.upTo(200*time.Millisecond)))
	s.t.Log("A restore begins.")
	s.checker.duringRestore(backup.due, func() {
		_, err := objectlog.Restore(s.t.Context(), backup, path, replace)
		require.NoError(s.t, err)
	})
}

func (s *simulation) backUpSlowly() *saved {
	backup := &saved{Memory: buckettest.NewMemory(), due: s.checker.due()}
	path := buckettest.NewFaulty(s.Memory, func(r buckettest.Request) buckettest.Fault {
		if r.Op == buckettest.Get && !strings.Contains(r.Key, "manifest/") {
			return buckettest.Fault{Before: s.upTo(1900 * time.Millisecond)}
		}
		return buckettest.Fault{Before: s.upTo(50 * time.Millisecond), Smear: s.upTo(100 * time.Millisecond)}
	})
	err := backUp(s.t.Context(), path, backup)
	if err != nil {
		if !s.lossy {
			s.checker.broke("a backup of a sound store failed: %v", err)
		}
		return nil
	}
	s.checker.checkBackup(backup)
	return backup
}

// harm damages or loses one object of the present store.
func (s *simulation) harm() {
	synctest.Wait()
	log := s.logPrefix()
	dir := []string{"segment/", "segment/", "manifest/", "claim/", "claim/", "beat/"}[s.intN(6)]
	keys := s.Keys(log + dir)
	if len(keys) == 0 {
		return
	}
	key := keys[s.intN(len(keys))>>s.intN(3)]
	switch dir {
	case "segment/":
		s.harmSegment(key)
	case "claim/":
		s.harmClaim(log, key)
	case "manifest/":
		// A log that loses both copies is refused.
		name, isFirst := strings.CutSuffix(key, "-0")
		if isFirst && len(s.Keys(name)) == 2 {
			s.loseOrDamage(key)
		}
	default:
		s.loseOrDamage(key)
	}
}

func (s *simulation) loseOrDamage(key string) (vanished bool) {
	if s.intN(2) == 0 {
		s.t.Log("The bucket loses", key)
		s.Lose(key)
		return true
	}
	s.t.Log("The bucket damages", key)
	s.Damage(key, s.intN(1<<20))
	return false
}

// field returns one of the hexadecimal numbers in the last element of a key.
func (s *simulation) field(key string, index int) uint64 {
	number, err := strconv.ParseUint(strings.Split(path.Base(key), "-")[index], 16, 64)
	require.NoError(s.t, err)
	return number
}

func (s *simulation) harmSegment(key string) {
	vanished := s.loseOrDamage(key)
	followed := slices.ContainsFunc(s.Keys(path.Dir(key)), func(other string) bool {
		return other > key && s.field(other, 0) == s.field(key, 0)
	})
	s.checker.lostSegment(s.Memory, s.field(key, 1), !vanished || followed)
}

// harmClaim loses a claim only once a manifest has stood behind it for 5 s. An earlier loss makes two running copies of
// the store.
func (s *simulation) harmClaim(log, key string) {
	s.t.Log("The bucket damages", key)
	s.Damage(key, s.intN(1<<20))
	if ^s.field(key, 0) <= s.field(slices.Max(s.Keys(log+"manifest/")), 0) {
		time.Sleep(5 * time.Second)
		s.t.Log("The bucket loses", key)
		s.Lose(key)
	}
}

func (s *simulation) checkEveryPromise(o *owner) {
	require.NoError(s.t, s.checker.read(s.t.Context(), o, s.checker.beginTenure()))
	for _, p := range s.checker.all() {
		require.NoError(s.t, s.checker.show(s.t.Context(), o, p))
	}
}

// checkRecovery checks that the log works once the faults are over, keeps every promise, and leaves no garbage.
func (s *simulation) checkRecovery() {
	t, ctx := s.t, s.t.Context()
	tenure := s.checker.beginTenure()
	o := s.take()
	s.checkEveryPromise(o)
	require.NoError(t, s.checker.clearGaps(ctx, o, tenure))
	require.NoError(t, s.checker.write(ctx, o, tenure))
	o.cut(t)
	time.Sleep(7 * time.Minute)
	if !s.lossy {
		require.Empty(t, s.Keys("/0/segment/"))
		require.Len(t, s.Keys("/0/data/"), 1)
	}
	t.Logf("%d positions were given out, of which %d may be lost, in %d epochs.",
		len(s.checker.all()), len(s.checker.all())-len(s.checker.due()), o.Epoch())
}
