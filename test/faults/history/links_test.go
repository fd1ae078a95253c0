//go:build linux

package history

import (
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
)

// agentsBehindAFirewall loses every connection that a node opens to an agent. Then an aggregator is killed, one is paused,
// and all restart together. No aggregator may stand in for any agent.
func agentsBehindAFirewall(w *world) harm {
	aggregators, agents := w.all("aggregator"), w.all("agent")
	standIns := func() (count int) {
		for _, n := range aggregators {
			log, err := os.ReadFile(string(n.Disk) + ".log")
			w.Must(err)
			count += strings.Count(string(log), `msg="standing in"`)
		}
		return count
	}
	before := standIns()
	awaitFresh := func(after string) {
		began := time.Now()
		w.Must(w.AwaitRounds(w.all("engine"), began))
		w.T.Logf("%s every engine finished a round %v after %s", time.Now().Format(time.TimeOnly), time.Since(began).Round(100*time.Millisecond), after)
		w.Must(w.AwaitSummaries(w.all("engine"), began, 0))
		assert.Equal(w.T, before, standIns(), "stand-ins after %s", after)
	}
	return harm{
		down:  aggregators,
		begin: func() { w.Must(w.Network.Bar(w.Nodes.Without(agents...), agents)) },
		during: func() {
			for _, f := range []namedHarm{{"a kill", killed}, {"a pause", paused}} {
				h := f.harm(w, w.one("aggregator"))
				h.begin()
				awaitFresh(f.name)
				h.mend()
				awaitFresh("the end of " + f.name)
			}
			w.Must(w.Stop(syscall.SIGKILL, aggregators...))
			w.Must(w.Start(aggregators...))
			awaitFresh("a restart of all")
			assert.Error(w.T, w.Network.Bites(), "a node has tried to connect to an agent")
		},
		mend: func() { w.Must(w.Network.Heal()) },
	}
}
