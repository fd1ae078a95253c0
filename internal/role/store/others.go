package store

import "github.com/pellucid-freight/terrace/internal/storage/objectlog"

// otherNodes returns the addresses of the other raw nodes that owned a log when this one last looked. It does not ask the bucket.
// A nil node knows of none.
func (n *Node) otherNodes() (addresses []string) {
	if n == nil {
		return nil
	}
	k, err := n.currentManager()
	if err != nil {
		return nil
	}
	statuses := map[int]objectlog.Status{}
	k.mu.Lock()
	for log, s := range k.slots {
		statuses[log] = s.status
	}
	k.mu.Unlock()
	for owner := range k.otherOwners(statuses) {
		addresses = append(addresses, owner.Address)
	}
	return addresses
}
