# A label whose name starts with `U__` had no values

**Found by** the independent check of clients.

**Cause.** An engine escapes a name for the store's URL only if it has unusual characters. The store took one that already starts with `U__` for escaped, and looked up another.

**Fix.** Such a name is escaped too.

**Test.** `TestALabelsNameReachesTheStoreAsItIs` in `internal/storage/rawclient`.

**Cost.** None.
