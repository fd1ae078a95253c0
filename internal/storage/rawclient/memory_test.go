package rawclient_test

import (
	"testing"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestMemory(t *testing.T) { storetest.Run(t, rawclient.NewMemory()) }
