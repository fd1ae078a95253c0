package rawstore_test

import (
	"testing"

	"github.com/pellucid-freight/terrace/internal/rawstore"
	"github.com/pellucid-freight/terrace/internal/rawstore/storetest"
)

func TestMemory(t *testing.T) { storetest.Run(t, rawstore.NewMemory()) }
