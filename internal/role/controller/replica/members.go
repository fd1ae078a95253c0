package replica

import (
	"context"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// tidy brings a working cluster's members into line with --cluster. The caller holds replacing.
//
// A disk that has moved still has its replica's former URL, which members that join would be given. And a replica
// that --cluster no longer lists would stay a voter that never votes, so that one more failure lost the majority.
func (r *Replica) tidy(ctx context.Context, s *server) error {
	for _, m := range s.Cluster().Members() {
		id, url := r.idOf(m), m.PeerURLs[0]
		switch {
		case m.ID == s.MemberID() && url != r.Cluster[r.ID]:
			r.Log.Info("Recording this replica's new URL", "was", url)
			moved := membership.Member{ID: m.ID, RaftAttributes: membership.RaftAttributes{PeerURLs: []string{r.Cluster[r.ID]}}}
			if _, err := s.UpdateMember(ctx, moved); err != nil {
				return err
			}
		case m.ID != s.MemberID() && r.Cluster[id] == "" && r.isGone(ctx, address{id, url}):
			r.Log.Warn("Removing a replica that --cluster no longer lists", "replica", id)
			if _, err := s.RemoveMember(ctx, uint64(m.ID)); err != nil {
				return err
			}
		}
	}
	return nil
}

// isGone reports whether a member has stopped, and no replica that runs expects it back. This one's --cluster may be the old one.
func (r *Replica) isGone(ctx context.Context, member address) bool {
	_, others := r.askOthers(ctx)
	expects := func(s standing) bool { return s.Running && (s.Cluster == nil || s.Cluster[member.ID] != "") }
	return !slices.ContainsFunc(others, expects) && !r.ask(ctx, member).Running
}

// keepTidy is tidy for a replica that has nothing else to do. It does not wait for one that joins.
func (r *Replica) keepTidy(ctx context.Context, s *server) {
	if !r.replacing.TryLock() {
		return
	}
	defer r.replacing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := r.tidy(ctx, s); err != nil {
		r.Log.Debug("Cannot change the members yet", "err", err)
	}
}

// isLast reports whether this is the only replica in --cluster, and the disk has other members, none of which runs.
// No majority is left that could remove them.
func (r *Replica) isLast(ctx context.Context, s *server) bool {
	members := s.Cluster().Members()
	return len(r.Cluster) == 1 && len(members) > 1 && !slices.ContainsFunc(members, func(m *membership.Member) bool {
		return m.ID != s.MemberID() && r.ask(ctx, address{m.Name, m.PeerURLs[0]}).Running
	})
}
