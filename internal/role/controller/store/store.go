// Package store is what the controller needs of a replicated store, and an in-memory one for simulation.
package store

import (
	"context"
	"errors"
)

// Store is one replica's access to a set of records that changes by compare-and-swap as a whole.
type Store interface {
	// Revision is a linearizable read of the newest commit's revision. It is 0 before the first.
	Revision(ctx context.Context) (int64, error)
	// Commit applies writes atomically if base is still the newest revision, and else fails with ErrConflict.
	// After any other error the writes may or may not be applied.
	Commit(ctx context.Context, base int64, writes []Write) (revision int64, err error)
	// Follow calls apply with all records, and then with the later commits in order. It returns when the context
	// ends, apply fails, or the replica loses its place. What was applied must then be thrown away.
	Follow(ctx context.Context, apply func(Update) error) error
	// Leader is the id of the replica that leads, or empty. It is a hint: Commit is safe from any replica.
	Leader() string
	// HandOver makes another replica the leader, if this one is.
	HandOver(ctx context.Context, id string) error
}

// Write sets a record, or deletes it if Value is nil.
type Write struct {
	Key   string
	Value []byte
}

// Update is the writes that lead up to a revision. It holds only whole commits.
type Update struct {
	Revision int64
	Writes   []Write
}

var (
	// ErrConflict means that another commit came first.
	ErrConflict = errors.New("the catalog changed meanwhile")
	// ErrDamaged is what apply wraps when a record fails its checksum.
	ErrDamaged = errors.New("the record is damaged")
)
