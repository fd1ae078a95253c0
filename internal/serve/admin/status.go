package admin

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// Status is the state of the cluster. Its size does not grow with the number of agents.
type Status struct {
	Time int64 `json:"time"`
	// Leader is the controller replica that answered.
	Leader string `json:"leader"`
	// Active and Staged are generation numbers, or 0.
	Active uint64 `json:"active"`
	Staged uint64 `json:"staged"`
	// Generations are the recent ones, oldest first.
	Generations []Generation `json:"generations"`
	// Summaries are those of the active and the staged generation.
	Summaries []Summary `json:"summaries,omitempty"`
	// Tiers are from the bottom up.
	Tiers []Tier `json:"tiers"`
	// Services are the controllers and the raw store, which have no summaries. Only the embedded store states its memory.
	// The nodes of any other are its rings.
	Services []Tier `json:"services,omitempty"`
	// Nodes are the aggregators and engines.
	Nodes  []Node `json:"nodes"`
	Shards int    `json:"shards"`
	Fleet  Tally  `json:"fleet"`
	// LateAgents names the first few of those that Fleet.Late counts.
	LateAgents []string `json:"late_agents,omitempty"`
	// Lag is how far the worst engine's as_of is behind. LagUnknown is set if no engine has lately said.
	Lag        int64     `json:"lag"`
	LagUnknown bool      `json:"lag_unknown,omitempty"`
	Problems   []Problem `json:"problems"`
}

// Generation is a generation's record and, while it is staged or active, its readiness.
type Generation struct {
	plan.Generation
	Queries   int `json:"queries"`
	Summaries int `json:"summaries"`
	// ReadySummaries counts those that are ready on every holder that is up, and on at least one.
	ReadySummaries int `json:"ready_summaries"`
	// Progress is the share of all history that the engines hold, from 0 to 1.
	Progress  float64     `json:"progress"`
	Readiness []Readiness `json:"readiness,omitempty"`
}

// Readiness counts the nodes of a tier that are ready for a generation, out of those that it uses.
type Readiness struct {
	Tier  plan.Tier `json:"tier"`
	Ready int       `json:"ready"`
	Total int       `json:"total"`
	// Late counts the agents that a stand-in answers for, and Unknown those of the shards that Tally.Unknown counts.
	Late    int `json:"late,omitempty"`
	Unknown int `json:"unknown,omitempty"`
}

func (r Readiness) String() string {
	text := fmt.Sprintf("%d/%d %ss", r.Ready, r.Total, r.Tier)
	var rest []string
	if r.Late > 0 {
		rest = append(rest, fmt.Sprint(r.Late, " late"))
	}
	if r.Unknown > 0 {
		rest = append(rest, fmt.Sprint(r.Unknown, " unknown"))
	}
	if len(rest) > 0 {
		text += " (" + strings.Join(rest, ", ") + ")"
	}
	return text
}

// Tier sums up the nodes of a tier.
type Tier struct {
	Tier  plan.Tier `json:"tier"`
	Nodes int       `json:"nodes"`
	// Down counts the nodes that are not heard from. For agents, those are the late ones.
	Down int `json:"down"`
	// Memory and Budget are those of the node that uses the largest share of its budget.
	// For agents they are the largest use and the smallest budget.
	Memory int64 `json:"memory"`
	Budget int64 `json:"budget"`
	// Process is the whole memory of the node that is nearest to its ceiling.
	Process memory.Figure `json:"process"`
}

// Node is the state of an aggregator or an engine.
type Node struct {
	plan.Node
	// Silent is set if it has sent no report for some seconds, so that the figures below are unknown. It is Down a little later.
	Silent bool `json:"silent,omitempty"`
	// Memory is its summary memory, and Process all of it.
	Memory  int64         `json:"memory"`
	Process memory.Figure `json:"process"`
	Lag     int64         `json:"lag"`
	// DiskUsed is what an engine's tiles take of its Disk.
	DiskUsed int64 `json:"disk_used,omitempty"`
	// Shards counts those for which an aggregator is first choice.
	Shards int `json:"shards,omitempty"`
	// Summaries counts those that the generations in use place on an engine.
	Summaries int `json:"summaries,omitempty"`
}

// Problem is something that needs attention.
type Problem struct {
	// Code is stable, for programs.
	Code    string `json:"code"`
	Message string `json:"message"`
	Remedy  string `json:"remedy"`
	// Commands carry the remedy out, in a shell. EngineURL in them stands for the address of an engine.
	Commands []string `json:"commands,omitempty"`
}

// EngineURL is the placeholder in a Problem's commands.
const EngineURL = "$TERRACE_URL"

// Restart starts a machine's nodes again, where Terrace is installed from its package.
const Restart = "systemctl restart terrace"

// NoController is the problem that no status can list.
var NoController = Problem{
	Code: "no_controller", Message: "no controller answers, so the status is unknown",
	Remedy:   "Queries, and writes from known sources, go on. Start a majority of the controllers again on their machines.",
	Commands: []string{Restart},
}

// String returns p for a terminal.
func (p Problem) String() string {
	return strings.Join(append([]string{p.Message + "\n  " + p.Remedy}, p.Commands...), "\n    ")
}

// WriteText writes s for a terminal.
func (s *Status) WriteText(w io.Writer) error {
	var text bytes.Buffer
	table := func(header string, rows []string) {
		tw := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		_, _ = fmt.Fprintf(tw, "%s\n%s\n\n", header, strings.Join(rows, "\n")) // a Buffer never fails
		_ = tw.Flush()
	}
	if len(s.Generations) == 0 {
		text.WriteString("No plan is installed: every query is served from raw.\n\n")
	} else {
		table("GENERATION\tSTATE\tINSTALLED\tQUERIES\tREADY\tREASON", rowsOf(s.Generations, s.generationRow))
	}
	if len(s.Summaries) > 0 {
		table(s.summaryRows())
	}
	table("TIER\tNODES\tDOWN\tMEMORY (FULLEST NODE)\tSUMMARY MEMORY", rowsOf(slices.Concat(s.Tiers, s.Services), func(t Tier) string {
		down, summaries := fmt.Sprint(t.Down), size(t.Memory)+" of "+size(t.Budget)
		if t.Tier == plan.Agent {
			down = s.Fleet.late()
		}
		if !slices.Contains(s.Tiers, t) {
			summaries = "-"
		} else if t.Process.Ceiling == 0 && t.Memory == 0 {
			summaries = "unknown of " + size(t.Budget)
		}
		return fmt.Sprintf("%s\t%d\t%s\t%s\t%s", t.Tier, t.Nodes, down, t.Process, summaries)
	}))
	if s.LagUnknown {
		text.WriteString("Lag:         unknown\n")
	} else {
		fmt.Fprintf(&text, "Lag:         %s\n", (time.Duration(s.Lag) * time.Millisecond).Round(100*time.Millisecond))
	}
	fmt.Fprintf(&text, "Sources:     %d in %d shards, %d with several writers\n", s.Fleet.Sources, s.Shards, s.Fleet.Shared)
	fmt.Fprintf(&text, "Late agents: %s", s.Fleet.late())
	if len(s.LateAgents) > 0 {
		fmt.Fprintf(&text, ", such as %s", strings.Join(s.LateAgents, ", "))
	}
	fmt.Fprintf(&text, "\nController:  %s leads\n", s.Leader)
	for _, n := range s.Nodes {
		if n.Draining && n.Shards+n.Summaries == 0 {
			fmt.Fprintf(&text, "Drained:     %s can be stopped and removed\n", n.ID)
		} else if n.Draining {
			fmt.Fprintf(&text, "Draining:    %s still has work\n", n.ID)
		}
	}
	for _, p := range s.Problems {
		fmt.Fprintf(&text, "\nProblem: %s\n", p)
	}
	_, err := w.Write(text.Bytes())
	return err
}

// late is the number of late agents, as far as it is known.
func (t Tally) late() string {
	switch {
	case t.Unknown == 0:
		return fmt.Sprint(t.Late)
	case t.Late == 0:
		return "unknown"
	}
	return fmt.Sprint("at least ", t.Late)
}

// ReadyText says how far a generation in use has come.
func (g Generation) ReadyText() string {
	text := fmt.Sprintf("%d/%d summaries (%.0f%% of history)", g.ReadySummaries, g.Summaries, math.Floor(100*g.Progress))
	for _, r := range g.Readiness {
		text += ", " + r.String()
	}
	return text
}

func (s *Status) generationRow(g Generation) string {
	ready := "-"
	if len(g.Readiness) > 0 {
		ready = g.ReadyText()
	}
	if g.Outgoing {
		ready = "answers at steps under a minute, until the active one has built them"
	}
	installed := humanize.RelTime(time.UnixMilli(g.Installed), time.UnixMilli(s.Time), "ago", "ahead")
	return fmt.Sprintf("%d\t%s\t%s\t%d\t%s\t%s", g.Number, g.State, installed, g.Queries, ready, g.Reason)
}

func rowsOf[T any](items []T, row func(T) string) []string {
	rows := make([]string, len(items))
	for i, item := range items {
		rows[i] = row(item)
	}
	return rows
}

func size(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }
