package launch

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

const retryPause = time.Second

// Insist writes something that nodes can run without. If the disk is full, it says so and returns no error, and goes on trying until ctx ends.
// A supervisor must not end for that: its raw store serves reads on a full disk, and is what can free it.
func Insist(ctx context.Context, out io.Writer, what string, write func() error) error {
	err := write()
	if !durable.IsFull(err) {
		return err
	}
	_, _ = fmt.Fprintf(out, "Cannot write %s until the disk has room: %v\n", what, err)
	go func() {
		for await.Sleep(ctx, retryPause) {
			if write() == nil {
				_, _ = fmt.Fprintf(out, "Wrote %s.\n", what)
				return
			}
		}
	}()
	return nil
}
