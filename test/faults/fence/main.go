// Fence checks every state of a small model of the store's fenced log, internal/storage/objectlog.
//
//	go run ./test/faults/fence --owners 3 --writes 2 --checkpoints 1 --timeouts 1
//	go run ./test/faults/fence --bug read-without-look
//
// Each request to the bucket is one step. A write may time out and land at any later time, and so may every deletion.
// A listing is a snapshot here, and there are no backups: the package's own simulation has both.
package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// model is the size of an instance.
type model struct {
	Owners      uint8 `default:"2" help:"How many nodes try to take the log: up to 3."`
	Writes      uint8 `default:"2" help:"Up to 3."`
	Checkpoints uint8 `default:"1" help:"Up to 2."`
	Timeouts    uint8 `default:"1" help:"How many writes time out, and land later: up to 2."`
	Losses      uint8 `default:"1" help:"How many segments the bucket loses: up to 1."`
	Bug         bug   `help:"Break one rule, and print the shortest way to a fault."`
}

func main() {
	var m model
	command := kong.Parse(&m)
	if m.Owners > maxOwners || m.Writes > maxWrites || m.Checkpoints > maxCheckpoints || m.Timeouts > maxTimeouts || m.Losses > 1 {
		command.Fatalf("the instance is too large: see --help")
	}
	if m.Bug != "" && !slices.Contains(bugs, m.Bug) {
		command.Fatalf("the bugs are %s", bugs)
	}
	found := m.search()
	if found.fault != "" {
		command.Fatalf("%s, after:\n%s", found.fault, strings.Join(found.trace, "\n"))
	}
	fmt.Println("The invariants hold in all", found.states, "states.")
}
