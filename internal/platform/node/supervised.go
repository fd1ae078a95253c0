package node

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// A supervisor holds a node's standard input open for as long as it lives, and reads its standard output.
// There the node writes a line for each reason that it is not ready, and then ReadyLine.

const (
	// ReadyLine is what a supervised node writes to its standard output when it is first ready.
	ReadyLine = "ready"
	// FailedPrefix starts the last line of one that ends with an error, which follows.
	FailedPrefix = "failed: "
)

func oneLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }

func stopWithSupervisor(stop func()) {
	_, _ = io.Copy(io.Discard, os.Stdin) // any end of the input means the same
	stop()
}

func (n *Node) tellSupervisor(ctx context.Context) {
	for began, said := time.Now(), ""; ; {
		line := ReadyLine
		if err := n.readiness(); err != nil {
			line = oneLine(err)
		}
		if line != said {
			said = line
			fmt.Println(line)
		}
		if line == ReadyLine {
			return
		}
		if !await.Sleep(ctx, min(20*time.Millisecond+time.Since(began)/20, time.Second)) {
			return
		}
	}
}
