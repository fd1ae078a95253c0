//go:build linux

package store

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

var rounds = flag.Int("rounds", 1, "how often each test goes through its faults")

func TestAFolderKeepsEverySampleThroughKillsAndPauses(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, hosts*rivals)
	l := startLoad(s)
	l.awaitProgress("the start")
	for range 3 * *rounds {
		s.end(syscall.SIGKILL, s.nodes...)
		s.start(s.nodes...)
		l.awaitProgress("a kill")

		s.signal(syscall.SIGSTOP, s.nodes...)
		time.Sleep(1500 * time.Millisecond)
		s.signal(syscall.SIGCONT, s.nodes...)
		l.awaitProgress("a pause")

		s.end(syscall.SIGTERM, s.nodes...)
		s.start(s.nodes...)
		l.awaitProgress("a stop")
	}
	l.finish()
}

func TestMinIOKeepsEverySampleThroughTakeovers(t *testing.T) {
	t.Parallel()
	runOnBucket(t, buckettest.StartMinIO(t), func(*load, int) {})
}

func TestAStalledMinIOLosesNothingAndDeposesNobody(t *testing.T) {
	t.Parallel()
	minio := buckettest.StartMinIO(t)
	s := newSite(t, 3, hosts*rivals, "--bucket", minio.NewLocation(t), "--logs", "6")
	s.awaitShares()
	l := startLoad(s)
	l.awaitProgress("the start")
	before := s.epochs()

	minio.Signal("minio", syscall.SIGSTOP)
	time.Sleep(20 * time.Second) // Twice the silence that costs an owner its logs.
	minio.Signal("minio", syscall.SIGCONT)
	l.awaitProgress("a stall of the bucket")
	l.finish()
	assert.Equal(t, before, s.epochs())
}

func (s *site) epochs() (epochs []uint64) {
	for _, log := range s.logs() {
		epochs = append(epochs, log.Epoch)
	}
	return epochs
}

func TestCephKeepsEverySampleThroughTakeoversAndItsOwnFaults(t *testing.T) {
	t.Parallel()
	ceph := buckettest.StartCeph(t)
	runOnBucket(t, ceph, func(l *load, round int) {
		osd := fmt.Sprint("osd", round%3)
		ceph.Restart(osd)
		l.awaitProgress("a kill of an OSD")

		ceph.Signal(osd, syscall.SIGSTOP)
		time.Sleep(30 * time.Second)
		ceph.Signal(osd, syscall.SIGCONT)
		l.awaitProgress("a pause of an OSD")

		ceph.Restart("gateway")
		l.awaitProgress("a kill of the gateway")
	})
}

func runOnBucket(t *testing.T, server *buckettest.Server, failBucket func(l *load, round int)) {
	s := newSite(t, 3, hosts*rivals, "--bucket", server.NewLocation(t), "--logs", "6")
	l := startLoad(s)
	l.awaitProgress("the start")
	for round := range *rounds {
		killed, paused, stopped := s.nodes[round%3], s.nodes[(round+1)%3], s.nodes[(round+2)%3]
		s.awaitShares()
		s.end(syscall.SIGKILL, killed)
		s.signal(syscall.SIGSTOP, paused)
		l.awaitProgress("a kill of one node and a pause of another")

		s.signal(syscall.SIGCONT, paused)
		s.start(killed)
		s.awaitShares()
		l.awaitProgress("their return")

		s.end(syscall.SIGTERM, stopped)
		l.awaitProgress("a stop")
		s.start(stopped)

		failBucket(l, round)
	}
	s.end(syscall.SIGKILL, s.nodes...)
	s.start(s.nodes...)
	l.awaitProgress("a kill of all nodes")
	l.finish()
}
