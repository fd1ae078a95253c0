# The linter failed on a second clone, on lines that it had passed

**Found by** CI, run on fresh clones of one machine in turn.

**How it showed.** Five findings on lines with `nolint` comments, under paths in clones that had been deleted.

**Cause.** The linter caches findings by a package's contents, with the path at which it first saw them. It reads the comments afterwards, from that path.

**Fix.** Each run of `.ci/run` has a cache of its own.

**Test.** CI itself, on that machine.

**Cost.** Linting always starts cold, which took 21 s.
