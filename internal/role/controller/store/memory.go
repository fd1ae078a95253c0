package store

import (
	"context"
	"slices"
	"sync"
)

// Memory is a Store that several replicas can share in one process. It keeps every commit.
type Memory struct {
	mu      sync.Mutex
	leader  string
	commits [][]Write
	// changed is closed and replaced at each commit.
	changed chan struct{}
}

// NewMemory returns an empty store that the given replica leads.
func NewMemory(leader string) *Memory {
	return &Memory{leader: leader, changed: make(chan struct{})}
}

// Backup returns a separate store with the commits so far.
func (m *Memory) Backup() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	backup := NewMemory(m.leader)
	backup.commits = slices.Clone(m.commits)
	return backup
}

// SetLeader holds an election.
func (m *Memory) SetLeader(id string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leader = id
}

// HandOver implements Store.
func (m *Memory) HandOver(_ context.Context, id string) error {
	m.SetLeader(id)
	return nil
}

// Leader implements Store.
func (m *Memory) Leader() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.leader
}

// Revision implements Store.
func (m *Memory) Revision(ctx context.Context) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return int64(len(m.commits)), ctx.Err()
}

// Commit implements Store.
func (m *Memory) Commit(_ context.Context, base int64, writes []Write) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if base != int64(len(m.commits)) {
		return 0, ErrConflict
	}
	m.commits = append(m.commits, writes)
	close(m.changed)
	m.changed = make(chan struct{})
	return base + 1, nil
}

// Follow implements Store.
func (m *Memory) Follow(ctx context.Context, apply func(Update) error) error {
	for applied := 0; ; {
		m.mu.Lock()
		commits, changed := m.commits, m.changed
		m.mu.Unlock()
		if err := apply(Update{Revision: int64(len(commits)), Writes: slices.Concat(commits[applied:]...)}); err != nil {
			return err
		}
		applied = len(commits)
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
