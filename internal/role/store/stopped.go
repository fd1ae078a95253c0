package store

import (
	"context"
	"errors"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// AppendToStoppedCatalog appends a record to the catalog of a store that no node is serving.
func AppendToStoppedCatalog(ctx context.Context, store *objectlog.Store, owner objectlog.Owner, data []byte) error {
	status, err := store.Peek(ctx, objectlog.Catalog)
	if err != nil {
		return err
	}
	catalog, err := openCatalog(ctx, store, objectlog.Claim{Log: objectlog.Catalog, After: status.Epoch, Owner: owner}, objectlog.Options{})
	if err != nil {
		return err
	}
	state, _ := catalog.current()
	err = catalog.write(ctx, catalogRecord{Version: catalogVersion, After: state.last().id, Data: data})
	return errors.Join(err, catalog.objects.Release(ctx, objectlog.Owner{}))
}
