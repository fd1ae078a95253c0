package plan

import (
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
)

// A large summary is split into partitions: fixed hash buckets of one label. Each has a key of its own, and is
// pulled, stored, placed and read as a whole summary is. Every partition exists even if no group falls in it,
// so one that is missing cannot pass for one that is empty.

// MaxPartitions is the most partitions that a summary may have.
const MaxPartitions = 256

// Split reports whether s is the whole of a summary that has partitions.
func (s *Summary) Split() bool { return s.Partitions > 1 && s.Key.Partition == 0 }

// Name returns what messages call s.
func (s *Summary) Name() string {
	if s.Key.Partition == 0 {
		return s.Input
	}
	return fmt.Sprintf("partition %d of %s", s.Key.Partition, s.Input)
}

// SplitByAgents reports whether agents evaluate the partitions of s apart.
func (s *Summary) SplitByAgents() bool { return s.Partitions > 1 && s.SplitAt != Aggregator }

// PartitionOf returns the partition of the groups that have this value of SplitBy. Stored panes depend on the hash.
func (s *Summary) PartitionOf(value []byte) int { return s.bucket(xxhash.Sum64(value)) }

func (s *Summary) bucket(hash uint64) int { return 1 + int(hash%uint64(max(s.Partitions, 1))) }

// Partition returns partition n of a summary that is split. They are numbered from 1.
func (s *Summary) Partition(n int) *Summary {
	part := *s
	part.Key.Partition = n
	if s.heldInPartitions() {
		part.Placement = nil
		if n <= len(s.Placement) {
			part.Engines = s.Placement[n-1]
		}
		part.Reserved = map[Tier]Reservation{Agent: s.Reserved[Agent], Aggregator: s.Reserved[Aggregator], Engine: s.Reserved[Engine].share(s.Partitions)}
	}
	return &part
}

// share returns one of n equal shares of r. A partition that is larger than the mean borrows the rest.
func (r Reservation) share(n int) Reservation {
	r.Groups, r.Bytes, r.Disk = (r.Groups+n-1)/n, r.Bytes/int64(n), r.Disk/int64(n)
	r.Cores, r.Traffic = r.Cores/float64(n), r.Traffic/float64(n)
	return r
}

// heldInPartitions is false if partitions only make the pulls smaller. Without a label no request could read
// fewer than all, and leaders are too few to be worth spreading.
func (s *Summary) heldInPartitions() bool { return s.Split() && s.SplitBy != "" && !s.Leaders.Only() }

// Held returns the units in which engines hold s: its partitions, or s itself.
func (s *Summary) Held() []*Summary {
	if !s.heldInPartitions() {
		return []*Summary{s}
	}
	return s.Pulled()
}

// Pulled returns the units in which s is pulled: its partitions, or s itself.
func (s *Summary) Pulled() []*Summary {
	if !s.Split() {
		return []*Summary{s}
	}
	parts := make([]*Summary, s.Partitions)
	for i := range parts {
		parts[i] = s.Partition(i + 1)
	}
	return parts
}

// Held yields the units in which engines hold the summaries of p.
func (p *Plan) Held() iter.Seq[*Summary] {
	return func(yield func(*Summary) bool) {
		for _, s := range p.Summaries {
			for _, held := range s.Held() {
				if !yield(held) {
					return
				}
			}
		}
	}
}

// Partitions returns the held units that can have a group which passes the read's matchers. There is at least one.
func (r Read) Partitions() []*Summary {
	s := r.Summary
	if !s.heldInPartitions() {
		return []*Summary{s}
	}
	var fewest []int
	for _, m := range r.Matchers {
		var numbers []int
		for _, value := range valuesOf(m, s.SplitBy) {
			numbers = append(numbers, s.bucket(xxhash.Sum64String(value)))
		}
		slices.Sort(numbers)
		numbers = slices.Compact(numbers)
		if len(numbers) > 0 && (fewest == nil || len(numbers) < len(fewest)) {
			fewest = numbers
		}
	}
	if fewest == nil {
		return s.Held()
	}
	parts := make([]*Summary, len(fewest))
	for i, n := range fewest {
		parts[i] = s.Partition(n)
	}
	return parts
}

// valuesOf returns all the values of a label that m lets through, or nil if they cannot be listed.
func valuesOf(m *labels.Matcher, label string) []string {
	switch {
	case m.Name != label:
		return nil
	case m.Type == labels.MatchEqual:
		return []string{m.Value}
	case m.Type == labels.MatchRegexp:
		return m.SetMatches()
	}
	return nil
}
