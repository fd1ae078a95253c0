package cortextest

import (
	"context"
	"fmt"
	"os"

	"github.com/pellucid-freight/terrace/internal/platform/cortex"
)

// launching makes a test's own program act as terrace cortex, which saves building that.
const launching = "TERRACE_TEST_LAUNCH_CORTEX"

func init() {
	if os.Getenv(launching) != "" {
		fmt.Fprintln(os.Stderr, cortex.Start(context.Background(), os.Args[1:], os.Stderr))
		os.Exit(1)
	}
}
