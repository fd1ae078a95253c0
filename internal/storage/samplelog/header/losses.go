package header

import "github.com/pellucid-freight/terrace/internal/storage/objectlog"

// Losses is all that a log may once have had, and lacks. A recorded point that may rest on such samples is not mended.
type Losses struct {
	// ForgottenBefore is Head's.
	ForgottenBefore int64
	Gaps            []objectlog.Loss
}
