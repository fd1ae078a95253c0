package importer

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// An install replaces all of an owner's rules, so one that is passed over is removed, and its alerts are resolved.
// These checks find rules, and parts of rules, that a typing mistake has put where nothing reads them.

// ruleKey matches the text of a file that may hold rules.
var ruleKey = regexp.MustCompile(`\b(alert|record)["']?\s*:`)

var (
	// objectKeys may stand at the top of a Kubernetes object that holds rules.
	objectKeys = []string{"apiVersion", "kind", "metadata", "spec", "status", "data", "binaryData", "immutable", "items"}
	// ruleFileKeys may stand at the top of a rule file. Mimir's files have a namespace.
	ruleFileKeys = []string{"groups", "namespace"}
	// innerKeys belong to a rule or a group.
	innerKeys = []string{"alert", "record", "expr", "for", "keep_firing_for", "labels", "annotations", "rules", "interval", "limit", "query_offset"}
)

// checkTopKeys refuses an unknown key at the top of a document that has rules. One that defines anchors has a use.
func checkTopKeys(document value) error {
	for _, e := range document.entries() {
		key := e.key.text()
		known := slices.Contains(objectKeys, key) || slices.Contains(ruleFileKeys, key)
		holdsAnchors := hasAnchor(e.value.node) && !slices.Contains(innerKeys, key)
		if !known && !holdsAnchors {
			return e.key.errorf("%q does not belong at this level of a rule file; check its indent and spelling", key)
		}
	}
	// A ConfigMap's entries may have any names, but no file is called so.
	for _, key := range []string{"for", "keep_firing_for", "labels", "annotations"} {
		stray := document.get("data", key)
		if stray.node != nil {
			return stray.errorf("%q is outside the text of the rule file; check its indent", key)
		}
	}
	return nil
}

func hasAnchor(node *yaml.Node) bool {
	return node.Anchor != "" || slices.ContainsFunc(node.Content, hasAnchor)
}

const unreadRuleAdvice = `it is not in a group's "rules", under "groups"; check the indents and spelling above it`

// findUnreadRule looks at any depth for a rule that was not read. One with an anchor may only be a template for others.
func (r *reader) findUnreadRule(values []value) (stray value, found bool) {
	for _, v := range values {
		if looksLikeRule(v) {
			stray, found = v, !r.rulesRead[v.node] && v.node.Anchor == ""
		} else {
			stray, found = r.findUnreadRule(slices.Concat(v.items(), v.values()))
		}
		if found {
			return stray, true
		}
	}
	return value{}, false
}

// looksLikeRule allows for capitals, and for indents of no-break spaces, which become part of the keys.
func looksLikeRule(v value) bool {
	var named, hasExpr bool
	for _, e := range v.entries() {
		switch strings.ToLower(strings.TrimFunc(e.key.text(), func(c rune) bool { return !unicode.IsLetter(c) })) {
		case "alert", "record":
			named = e.value.text() != ""
		case "expr":
			hasExpr = true
		}
	}
	return named && hasExpr
}
