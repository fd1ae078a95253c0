# The console's editor marked no error on a busy machine

**Found by** CI: `TestConsoleOfARealCluster` failed once, beside other work, waiting for the editor to underline `rate(1)`.

**Cause,** by reading, since it was not made to repeat. The editor parses for only 20 ms after a change, and lints once. Completion already forced the rest of the parse, and the linter did not.

**Fix.** Both do. The test is unchanged.
