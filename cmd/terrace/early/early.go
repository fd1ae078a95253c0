// Package early sets up an agent's process before the larger packages are initialised. By the time of main,
// the first collection would have started a thread for each core of the host, and doubled the cost of starting.
// It imports next to nothing, which is what makes it run early.
package early

import (
	"os"
	"runtime"
)

func init() {
	if len(os.Args) < 2 || os.Args[1] != "agent" {
		return
	}
	relax()
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
}
