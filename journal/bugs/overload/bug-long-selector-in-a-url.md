# Label values for a very long selector were refused as a failure of the store

**Found by** the independent check of clients.

**How it showed.** A POST of `label/host/values` with a selector of 20,000 hosts, well inside the limit on a request, got a 503 that blamed the raw store.

**Cause.** The engine passed it on as a GET, and both stores take only a megabyte before a request's body.

**Fix.** The embedded store gets a POST, which both releases accept too. Cortex gets a GET as before, and for a longer selector a POST for the series, from which the engine takes the values.

**Test.** The look-ups of `storetest.Run`, on both stores.

**Cost.** On Cortex such a look-up lists every matching series, and is under the limits on that.

The same check saw Cortex list a metric's descriptions in any order. Its API does not say which is the latest, so only the embedded store can put that first.
