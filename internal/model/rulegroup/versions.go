package rulegroup

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// MendedFor is how long a recorded point is mended, and so how long a version is kept after its end.
	MendedFor = plan.AgentsKeepFor
	// The texts of an owner's ended versions may take endedBytes, or endedShare times those of its groups if that is more.
	// Every engine keeps them parsed. The points of those that do not fit stay as they are.
	endedBytes, endedShare = 1 << 20, 4
)

// Undrafted returns the versions of an install that a release up to 0.4 has made. Nothing is known of those before it.
func Undrafted(groups []plan.RuleGroup, installed int64) []plan.RuleVersion {
	var versions []plan.RuleVersion
	for _, group := range WithIDs(groups) {
		versions = append(versions, plan.RuleVersion{RuleGroup: group, Since: installed, Undrafted: true})
	}
	return versions
}

// Revise returns an owner's versions after an install of some groups. Those that have ended come first, in the order of their ends.
func Revise(before []plan.RuleVersion, groups []plan.RuleGroup, now int64) []plan.RuleVersion {
	running := map[versionKey]plan.RuleVersion{}
	before = slices.Clone(before)
	for i := range before {
		// No earlier install can have come after this one, whatever a clock has said.
		before[i].Since, before[i].Until = min(before[i].Since, now), min(before[i].Until, now)
		if before[i].Until == 0 {
			running[keyOf(before[i].RuleGroup)] = before[i]
		}
	}
	var current []plan.RuleVersion
	for _, group := range WithIDs(groups) {
		version, isKept := running[keyOf(group)]
		if isKept && slices.Equal(version.RuleNumbers, group.RuleNumbers) {
			delete(running, keyOf(group))
		} else {
			version = plan.RuleVersion{Since: now}
		}
		version.RuleGroup = group
		current = append(current, version)
	}
	var ended []plan.RuleVersion
	for _, version := range before {
		if _, ends := running[keyOf(version.RuleGroup)]; ends || version.Until != 0 {
			version.Until = cmp.Or(version.Until, now)
			ended = append(ended, version)
		}
	}
	ended = slices.DeleteFunc(ended, func(v plan.RuleVersion) bool { return v.Since == v.Until })
	return append(newestOf(ended, now, max(endedBytes, endedShare*bytesOf(current), bytesOf(Current(before)))), current...)
}

type versionKey struct {
	id   plan.RuleGroupID
	text string
}

func keyOf(group plan.RuleGroup) versionKey { return versionKey{group.ID, group.Text} }

// newestOf leaves out the ended versions that are too old or too many.
func newestOf(ended []plan.RuleVersion, now int64, mostBytes int) []plan.RuleVersion {
	bytes := 0
	for i, version := range slices.Backward(ended) {
		bytes += len(version.Text)
		if bytes > mostBytes || now-version.Until > MendedFor.Milliseconds() {
			return ended[i+1:]
		}
	}
	return ended
}

func bytesOf(versions []plan.RuleVersion) (bytes int) {
	for _, version := range versions {
		bytes += len(version.Text)
	}
	return bytes
}

// Current returns the versions that have not ended.
func Current(versions []plan.RuleVersion) []plan.RuleVersion {
	return slices.DeleteFunc(slices.Clone(versions), func(v plan.RuleVersion) bool { return v.Until != 0 })
}
