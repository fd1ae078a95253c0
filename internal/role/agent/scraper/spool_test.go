package scraper

import (
	"bytes"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// testSpool holds scrapes that are one byte over and over, and counts those that it loses.
type testSpool struct {
	*spool
	losses int
}

func openTestSpool(t *testing.T, dir string, limit int64) *testSpool {
	s := &testSpool{}
	var err error
	s.spool, err = openSpool(dir, limit, func(error) { s.losses++ })
	require.NoError(t, err)
	s.free = func() (uint64, error) { return 1 << 40, nil }
	return s
}

func (s *testSpool) add(names string, size int) {
	for _, name := range []byte(names) {
		s.put(lane(name%2), bytes.Repeat([]byte{name}, size))
	}
}

func (s *testSpool) names() (names string, all []spooled) {
	all = s.peek(func(lane) bool { return true }, func(_ spooled, body []byte) bool { names += string(body[0]); return true })
	return names, all
}

func (s *testSpool) expect(t *testing.T, names string, losses int) {
	t.Helper()
	got, _ := s.names()
	require.Equal(t, names, got)
	require.Equal(t, losses, s.losses)
}

func TestTheOldestScrapesGiveWay(t *testing.T) {
	dir := t.TempDir()
	s := openTestSpool(t, dir, 3*diskBlock)
	s.add("abcde", 100)
	s.expect(t, "cde", 2)

	s = openTestSpool(t, dir, 3*diskBlock)
	_, sent := s.names()
	s.add("f", 100) // It arrives during the write of the others.
	s.done(sent)
	s.expect(t, "f", 1)
	files, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, files, 1)
}

func TestADamagedScrapeCostsNoOthers(t *testing.T) {
	dir := t.TempDir()
	s := openTestSpool(t, dir, 1<<20)
	s.add("abcd", 100)
	require.NoError(t, os.Truncate(s.path(s.waiting[1]), 50))
	require.NoError(t, os.Truncate(s.path(s.waiting[3]), 0))
	openTestSpool(t, dir, 1<<20).expect(t, "ac", 2)
}

func TestScrapesWaitInMemoryWhileTheDiskIsFull(t *testing.T) {
	dir, free := t.TempDir(), uint64(1<<40)
	s := openTestSpool(t, dir, 1<<30)
	s.free = func() (uint64, error) { return free, nil }
	s.add("a", 100)
	free = diskReserve
	s.add("bcd", maxInMemory/3)
	s.expect(t, "acd", 1)
	require.ErrorIs(t, s.sync(), errNoRoom)
	openTestSpool(t, dir, 1<<30).expect(t, "a", 0)

	free = 1 << 40
	require.NoError(t, s.sync())
	openTestSpool(t, dir, 1<<30).expect(t, "acd", 0)
}

func TestScrapesInMemorySurviveAStopOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	s := openTestSpool(t, dir, 1<<30)
	s.free = func() (uint64, error) { return diskReserve - uint64(s.onDisk), nil }
	s.add("abc", maxInMemory/4)
	require.NoError(t, s.close())
	openTestSpool(t, dir, 1<<30).expect(t, "abc", 0)
}

func TestAScrapeWhoseSyncFailsIsWrittenAgain(t *testing.T) {
	s := openTestSpool(t, t.TempDir(), 1<<20)
	s.add("a", 10)
	_, all := s.names()
	before, err := os.Stat(s.path(all[0]))
	require.NoError(t, err)
	s.syncFile = func(string) error { return syscall.EIO }
	require.ErrorIs(t, s.sync(), syscall.EIO)
	after, err := os.Stat(s.path(all[0]))
	require.NoError(t, err)
	require.False(t, os.SameFile(before, after))
	s.expect(t, "a", 0)
}

func TestAScrapeThatCannotBeReadGetsAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestSpool(t, t.TempDir(), 1<<20)
		s.add("ab", 10)
		_, all := s.names()
		require.NoError(t, os.Remove(s.path(all[0])))
		require.NoError(t, os.Mkdir(s.path(all[0]), 0o700))
		s.expect(t, "", 0)
		time.Sleep(time.Minute)
		s.expect(t, "b", 1)
	})
}
