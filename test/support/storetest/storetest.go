// Package storetest runs a real raw node in a test's process, on a bucket and a network in memory.
// It works on the fake clock of testing/synctest, and on the real one.
package storetest

import (
	"context"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memnet"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// Host is the raw node's name on the network, and URL its address.
const (
	Host = "raw"
	URL  = "http://" + Host
)

// Store is a raw node on a bucket that, like a folder, no other process shares. Use it from one goroutine at a time.
type Store struct {
	// Net cuts callers off, by the ids of their clients, and counts calls.
	Net    *memnet.Network
	Bucket *buckettest.Memory
	// Faults, unless nil, befall the node's requests to its bucket from the next Up.
	Faults buckettest.Plan

	t      testing.TB
	config store.Config
	// stop is nil while the node is down.
	stop func()
}

// folder makes a bucket pass for one that is locked.
type folder struct{ *buckettest.Memory }

func (folder) Exclusive() bool { return true }

// Start runs a new store until the test ends. The zero config gives one log.
func Start(t testing.TB, config store.Config) *Store {
	s := &Store{Net: memnet.New(), Bucket: buckettest.NewMemory(), t: t, config: config}
	s.Up()
	t.Cleanup(s.Down)
	return s
}

// Up starts the node, unless it runs, and returns once it serves every log.
func (s *Store) Up() {
	if s.stop != nil {
		return
	}
	var objects bucket.Bucket = folder{s.Bucket}
	if s.Faults != nil {
		objects = buckettest.NewFaulty(objects, s.Faults)
	}
	node, err := store.Start(store.Env{
		Self: objectlog.Owner{ID: Host, Address: URL}, Dir: s.t.TempDir(), Bucket: objects,
		HTTP:   s.Net.Client(wire.Identity{Role: wire.Raw, ID: Host}),
		Logger: slog.New(slog.NewTextHandler(s.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	}, s.config)
	require.NoError(s.t, err)
	mux := http.NewServeMux()
	node.Register(mux, prometheus.NewRegistry())
	listening, hangUp := context.WithCancel(context.Background())
	s.Net.Listen(listening, Host, mux, nil)
	s.stop = func() {
		hangUp()
		node.Close()
	}
	_, err = s.Admin().Status(s.t.Context())
	require.NoError(s.t, err)
}

// Down kills the node, if it runs. Callers are then refused a connection.
func (s *Store) Down() {
	if s.stop != nil {
		s.stop()
		s.stop = nil
	}
}

// Pause makes every call hang until resume is called, which must happen before the test ends.
func (s *Store) Pause() (resume func()) {
	s.Net.SetCut("", Host, true)
	return func() { s.Net.SetCut("", Host, false) }
}

// Client returns a new client with the rights of a role.
func (s *Store) Client(role wire.Role, id string) *storeapi.Client {
	client, err := storeapi.NewClient(storeapi.Config{Addresses: []string{URL}, HTTP: s.Net.Client(wire.Identity{Role: role, ID: id})})
	require.NoError(s.t, err)
	return client
}

// Admin returns a new client with the admin's rights.
func (s *Store) Admin() *storeapi.Client { return s.Client(wire.Admin, "admin") }

// Write stores series as a direct write, and fails the test if any sample is refused.
func (s *Store) Write(all ...series.Series) storeapi.Appended {
	s.t.Helper()
	appended, err := s.Admin().Append(s.t.Context(), storeapi.Write{Series: all})
	require.NoError(s.t, err)
	require.Empty(s.t, appended.Refusals)
	return appended
}

// Gaps returns those of all logs.
func (s *Store) Gaps() (gaps []objectlog.Gap) {
	logs, err := s.Admin().Status(s.t.Context())
	require.NoError(s.t, err)
	for _, log := range logs {
		gaps = append(gaps, log.Gaps...)
	}
	return gaps
}

// ClearGaps clears them all.
func (s *Store) ClearGaps() {
	for _, gap := range s.Gaps() {
		require.NoError(s.t, s.Admin().ClearGap(s.t.Context(), gap))
	}
}

// GiveUpBlocks destroys the samples of every block, and then is `terrace store repair-block` for each.
func (s *Store) GiveUpBlocks() {
	s.Down()
	for _, key := range s.Bucket.Keys("") {
		if strings.Contains(key, "/chunks/") {
			require.NoError(s.t, s.Bucket.Delete(s.t.Context(), key))
		}
	}
	s.Up()
	for damage := s.readAll(); damage != nil; damage = s.readAll() {
		named := regexp.MustCompile(` block (\w+)`).FindStringSubmatch(damage.Error())
		require.NotEmpty(s.t, named, damage)
		_, err := s.Admin().RepairBlock(s.t.Context(), named[1])
		require.NoError(s.t, err)
	}
}

func (s *Store) readAll() error {
	q, err := s.Admin().Querier(0, time.Now().UnixMilli())
	require.NoError(s.t, err)
	defer q.Close()
	set := q.Select(s.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
	for set.Next() {
		continue
	}
	return set.Err()
}

// Backup is `terrace backup`. Its result is `terrace restore` onto an empty disk, which writes a gap in each log.
func (s *Store) Backup() (restore func()) { return s.backUp(objectlog.RestoreOptions{Replace: true}) }

// BackupToReplace is Backup, but the restore can read who wrote to the store that it replaces.
func (s *Store) BackupToReplace() (restore func()) {
	return s.backUp(objectlog.RestoreOptions{Replace: true, FindWriters: samplelog.FindAgents})
}

func (s *Store) backUp(options objectlog.RestoreOptions) (restore func()) {
	opened, err := objectlog.Open(s.t.Context(), s.Bucket)
	require.NoError(s.t, err)
	backup := buckettest.NewMemory()
	_, err = opened.Backup(s.t.Context(), backup, nil)
	require.NoError(s.t, err)
	return func() {
		s.Down()
		_, err := objectlog.Restore(s.t.Context(), backup, s.Bucket, options)
		require.NoError(s.t, err)
		s.Up()
	}
}

// Snapshot copies the disk. Its result puts the copy back and starts the node, which does not know that it went back.
func (s *Store) Snapshot() (revert func()) {
	snapshot := s.Bucket.Clone()
	return func() {
		s.Down()
		s.Bucket.Revert(snapshot)
		s.Up()
	}
}

// Replace starts the node on an empty disk, which makes a store with another id.
func (s *Store) Replace() {
	s.Down()
	s.Bucket = buckettest.NewMemory()
	s.Up()
}
