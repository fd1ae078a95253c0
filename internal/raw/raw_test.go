package raw

import (
	"testing"

	"github.com/pellucid-freight/terrace/internal/rawstore/storetest"
)

func TestContract(t *testing.T) { storetest.Run(t, start(t, t.TempDir())) }
