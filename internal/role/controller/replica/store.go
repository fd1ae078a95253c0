package replica

import (
	"cmp"
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
)

// commitKey is written by every commit, so its revision is the store's. No record has this key.
const commitKey = "commit"

func (s *server) revision(ctx context.Context) (int64, error) {
	reply, err := s.client.Get(ctx, commitKey)
	if err != nil || len(reply.Kvs) == 0 {
		return 0, err
	}
	return reply.Kvs[0].ModRevision, nil
}

// Revision implements store.Store.
func (r *Replica) Revision(ctx context.Context) (int64, error) {
	s := r.running()
	if s == nil {
		return 0, errStopped
	}
	return s.revision(ctx)
}

// Commit implements store.Store.
func (r *Replica) Commit(ctx context.Context, base int64, writes []store.Write) (int64, error) {
	s := r.running()
	if s == nil {
		return 0, errStopped
	}
	ops := []clientv3.Op{clientv3.OpPut(commitKey, "")}
	for _, w := range writes {
		if w.Value == nil {
			ops = append(ops, clientv3.OpDelete(w.Key))
		} else {
			ops = append(ops, clientv3.OpPut(w.Key, string(w.Value)))
		}
	}
	// A proposal that a leader took with it is never answered.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func(elected <-chan struct{}) {
		select {
		case <-elected:
			cancel()
		case <-ctx.Done():
		}
	}(s.LeaderChangedNotify())
	reply, err := s.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(commitKey), "=", base)).Then(ops...).Commit()
	if err != nil {
		return 0, err
	}
	if !reply.Succeeded {
		return 0, store.ErrConflict
	}
	return reply.Header.Revision, nil
}

// Leader implements store.Store.
func (r *Replica) Leader() string {
	if s := r.running(); s != nil {
		if m := s.Cluster().Member(s.Leader()); m != nil {
			return r.idOf(m)
		}
	}
	return ""
}

// HandOver implements store.Store.
func (r *Replica) HandOver(ctx context.Context, id string) error {
	if s := r.running(); s != nil && s.Leader() == s.MemberID() {
		for _, m := range s.Cluster().Members() {
			if r.idOf(m) == id {
				return s.MoveLeader(ctx, uint64(s.MemberID()), uint64(m.ID))
			}
		}
	}
	return nil
}

// Follow implements store.Store. It waits until the replica is a member and has caught up.
func (r *Replica) Follow(ctx context.Context, apply func(store.Update) error) error {
	s, err := r.awaitWorking(ctx)
	if err != nil {
		return err
	}
	if err = s.follow(ctx, apply); errors.Is(err, store.ErrDamaged) {
		select {
		case s.damaged <- err:
		default:
		}
		select {
		case <-s.StopNotify():
		case <-ctx.Done():
		}
	}
	return err
}

func (r *Replica) awaitWorking(ctx context.Context) (*server, error) {
	for ctx.Err() == nil {
		r.mu.Lock()
		s, started := r.server, r.started
		r.mu.Unlock()
		switch {
		case s == nil:
			select {
			case <-started:
			case <-ctx.Done():
			}
		case s.Leader() != 0 && s.working(ctx):
			return s, nil
		default:
			await.Sleep(ctx, poll)
		}
	}
	return nil, ctx.Err()
}

func (s *server) follow(ctx context.Context, apply func(store.Update) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all, err := s.client.Get(ctx, "", clientv3.WithPrefix())
	if err != nil {
		return err
	}
	var u store.Update
	for _, kv := range all.Kvs {
		if key := string(kv.Key); key == commitKey {
			u.Revision = kv.ModRevision
		} else {
			u.Writes = append(u.Writes, store.Write{Key: key, Value: append([]byte{}, kv.Value...)})
		}
	}
	if err := apply(u); err != nil {
		return err
	}
	// etcd never splits the events of one revision unless it is asked to.
	changes := s.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(all.Header.Revision+1))
	for {
		select {
		case <-s.StoppingNotify():
			return errStopped
		case change, open := <-changes:
			if err := change.Err(); err != nil || !open {
				return cmp.Or(err, errStopped)
			}
			u.Writes = nil
			for _, e := range change.Events {
				if key := string(e.Kv.Key); key == commitKey {
					u.Revision = e.Kv.ModRevision
				} else {
					u.Writes = append(u.Writes, store.Write{Key: key, Value: e.Kv.Value})
				}
			}
			if err := apply(u); err != nil {
				return err
			}
		}
	}
}
