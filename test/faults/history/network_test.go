//go:build linux

package history

import (
	"fmt"
	"strings"
)

// All nodes share one loopback interface. A connection is marked with the group id of the node that opened it, and its
// address names the other end. So the firewall can drop the packets between any two nodes in either direction,
// silently, as a broken link does. The clients are no node, and reach everything.

func (w *world) nft(commands string) {
	run(w.t, strings.ReplaceAll(commands, "TABLE", fmt.Sprint("ip cluster", w.number)), "nft", "-f", "-")
}

func (w *world) makeFirewall() {
	w.nft(`add table TABLE
		add chain TABLE callers { type filter hook output priority 0; }
		add chain TABLE cuts { type filter hook input priority 0; }
`)
}

func (w *world) connect(n *node) {
	w.nft(fmt.Sprintf("add rule TABLE callers ct direction original meta skgid %[1]d ct mark set %[1]d\n", n.group()))
}

// drop loses every packet that one of from sends to one of to, whichever of them opened the connection.
func (w *world) drop(from, to []*node) {
	var rules strings.Builder
	for _, a := range from {
		for _, b := range to {
			fmt.Fprintf(&rules, "add rule TABLE cuts ct direction original ct mark %d ip daddr %s counter drop\n", a.group(), b.address())
			fmt.Fprintf(&rules, "add rule TABLE cuts ct direction reply ct mark %d ip saddr %s counter drop\n", b.group(), a.address())
		}
	}
	w.nft(rules.String())
}

// bar loses the calls that one of from makes to one of to. Calls the other way still work.
func (w *world) bar(from, to []*node) {
	var rules strings.Builder
	for _, a := range from {
		for _, b := range to {
			fmt.Fprintf(&rules, "add rule TABLE cuts ct direction original ct mark %d ip daddr %s counter drop\n", a.group(), b.address())
		}
	}
	w.nft(rules.String())
}

func (w *world) part(these, those []*node) {
	w.drop(these, those)
	w.drop(those, these)
}

// heal ends all partitions, once it has seen that they bite.
func (w *world) heal() {
	w.await("the partition drops a packet", func() error {
		rules, err := w.output("nft", "list", "chain", "ip", fmt.Sprint("cluster", w.number), "cuts")
		if err == nil && strings.Count(rules, "counter") == strings.Count(rules, "counter packets 0 ") {
			err = fmt.Errorf("no rule has matched:\n%s", rules)
		}
		return err
	})
	w.nft("flush chain TABLE cuts\n")
}
