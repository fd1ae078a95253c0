//go:build unix

package objectlog_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

// fight is the simulation's nodes and checker on a real bucket, in real time.
type fight struct {
	*simulation
	bucket bucket.Bucket
	stop   context.CancelFunc
	nodes  sync.WaitGroup
}

func startFight(t *testing.T, b bucket.Bucket) *fight {
	s := &simulation{world: &world{t: t, store: createStore(t, b)}, checker: newChecker(t), random: rand.New(rand.NewPCG(1, 0)), haste: 3}
	ctx, stop := context.WithCancel(t.Context())
	f := &fight{simulation: s, bucket: b, stop: stop}
	t.Cleanup(f.nodes.Wait)
	for node := range uint64(3) {
		path := buckettest.NewFaulty(b, faster(8, buckettest.Random(node, 0.03, time.Second)))
		f.nodes.Go(func() {
			s.repeat(ctx, 30*time.Second, func() { s.own(ctx, path) })
			path.Wait()
		})
		f.nodes.Go(func() { s.repeat(ctx, time.Minute, func() { s.pause(ctx, path) }) })
	}
	return f
}

// awaitProgress waits for more answers, and then checks a backup.
func (f *fight) awaitProgress() {
	wanted := len(f.checker.all()) + 150
	require.Eventually(f.t, func() bool { return len(f.checker.all()) >= wanted }, 5*time.Minute, 10*time.Millisecond)
	backup := &saved{Memory: buckettest.NewMemory(), due: f.checker.due()}
	require.NoError(f.t, backUp(f.t.Context(), f.bucket, backup))
	f.checker.checkBackup(backup)
}

func (f *fight) finish() {
	f.stop()
	f.nodes.Wait()
	o := mustTake(f.t, f.bucket)
	f.checkEveryPromise(o)
	f.t.Logf("All %d positions of %d epochs are kept.", len(f.checker.all()), o.Epoch())
}

func TestOwnersFightOverAFolder(t *testing.T) {
	t.Parallel()
	folder, err := bucket.OpenFolder(t.TempDir())
	require.NoError(t, err)
	defer folder.Close()
	f := startFight(t, folder)
	f.awaitProgress()
	f.finish()
}

func TestOwnersFightOverMinIO(t *testing.T) {
	t.Parallel()
	f := startFight(t, buckettest.StartMinIO(t).NewBucket(t))
	f.awaitProgress()
	f.awaitProgress()
	f.finish()
}

func TestOwnersFightOverCephWhileItsDaemonsFail(t *testing.T) {
	t.Parallel()
	ceph := buckettest.StartCeph(t)
	f := startFight(t, ceph.NewBucket(t))
	f.awaitProgress()
	for _, daemons := range [][]string{{"osd0"}, {"gateway"}, {"mon"}, {"osd1", "osd2"}, {"mon", "osd0", "osd1", "osd2", "gateway"}} {
		signal := func(s syscall.Signal) {
			for _, name := range daemons {
				ceph.Signal(name, s)
			}
		}
		t.Log("Killing", daemons)
		signal(syscall.SIGKILL)
		time.Sleep(5 * time.Second)
		for _, name := range daemons {
			ceph.Restart(name)
		}
		f.awaitProgress()

		t.Log("Pausing", daemons)
		signal(syscall.SIGSTOP)
		time.Sleep(35 * time.Second) // Ceph gives an OSD up after about 27 s.
		signal(syscall.SIGCONT)
		f.awaitProgress()
	}
	f.finish()
}
