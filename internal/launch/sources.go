package launch

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// The words that stand for every source, and for that of the series with no source label.
	anySources, unlabelledSource = "any", "unlabelled"
	// maxSourcesBytes keeps a certificate well within what a TLS handshake can carry.
	maxSourcesBytes = 16 << 10
)

// Sources is the sources of some agents as an admin writes them, such as host={machine}.
type Sources []string

// UnmarshalYAML takes a list, or a single entry.
func (s *Sources) UnmarshalYAML(value *yaml.Node) error {
	if value.Kind == yaml.ScalarNode {
		*s = Sources{value.Value}
		return nil
	}
	return value.Decode((*[]string)(s))
}

// Check refuses an entry that could match no source. It takes the store's source labels, or nil if they are not known.
func (s Sources) Check(sourceLabels plan.SourceLabels) error {
	if len(strings.Join(s, "")) > maxSourcesBytes {
		return fmt.Errorf("an agent's sources may have %d bytes in all; end one with * to stand for many", maxSourcesBytes)
	}
	for _, entry := range s {
		if entry == anySources || entry == unlabelledSource {
			continue
		}
		label, value, _ := strings.Cut(fillIn(entry, "id", "machine"), "=")
		switch {
		case label == "" || value == "":
			return fmt.Errorf("the source %.80q is not LABEL=VALUE, %s or %s", entry, anySources, unlabelledSource)
		case strings.Contains(label+strings.TrimSuffix(value, "*"), "*"):
			return fmt.Errorf("the source %.80q has a * before its end, where it would stand only for itself", entry)
		case strings.ContainsAny(label+value, "{}"):
			return fmt.Errorf("the source %.80q has braces, but only {id} and {machine} are filled in", entry)
		case sourceLabels != nil && !slices.Contains(sourceLabels, label):
			return fmt.Errorf("the source %.80q has none of the source labels %q", entry, []string(sourceLabels))
		}
	}
	return nil
}

// For returns the scope of one agent.
func (s Sources) For(id, machine string) (scope wire.Scope) {
	for _, entry := range s {
		switch entry {
		case anySources:
			scope = append(scope, wire.AnySource)
		case unlabelledSource:
			scope = append(scope, string(plan.Unlabelled))
		default:
			scope = append(scope, fillIn(entry, id, machine))
		}
	}
	return scope
}

func fillIn(entry, id, machine string) string {
	return strings.NewReplacer("{id}", id, "{machine}", machine).Replace(entry)
}

// AgentSources returns what the description gives the machine's agents, or nil.
func (m *Machine) AgentSources() Sources { return m.keys.Settings.Roles.Agent.Sources }

// CheckSources is Sources.Check with the fleet's source labels.
func (f *Fleet) CheckSources(s Sources) error { return s.Check(f.SourceLabelsOrDefault()) }

// SourceLabelsOrDefault returns the labels that name a source in the fleet's store.
func (f *Fleet) SourceLabelsOrDefault() plan.SourceLabels {
	if len(f.SourceLabels) == 0 {
		return plan.DefaultSourceLabels()
	}
	return f.SourceLabels
}

// Scrapes reports whether the node is an agent that the description gives targets.
func (m *Member) Scrapes() bool { return m.Role == wire.Agent && m.keys().Flags["scrape-config"] != "" }

// OwnSources returns the sources under which an agent can store its scrapes, that of its id first. It needs one of them.
func (f *Fleet) OwnSources(agent *Member) []string {
	label := f.SourceLabelsOrDefault()[0]
	return []string{label + "=" + agent.ID, label + "=" + agent.machine.Name}
}
