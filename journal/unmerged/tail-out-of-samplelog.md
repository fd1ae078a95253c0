# Taking the tail out of `samplelog` (not done)

Package `segment` came out with no reference back to `samplelog`. The tail does not.

We counted references with `go/types`, for these 19 files: state, source, snapshot, querier, part, history, packed, sourcetable, table, search, selection, tailset,
floats, matchers, lookup, addition, writers, find and past. The rest of the package and its tests use 192 of their names, fields included.
They in turn make 51 references to the rest, counted once for each name and file, mostly to records, pieces, the `Log` and its resources. And a dozen other files have methods of their types.

A move alone would export nearly everything, and hide nothing. First give `state` a few methods that apply a record and take a piece, and have `Snapshot` stop holding the `Log`.
There is no patch.
