# A read of a damaged tile went to raw, and not to the other copy (5.11)

A model reading the journal found it, in [sparse-tiles.md](../../decisions/sparse-tiles.md). A large fleet may refuse such a raw read.

**Cause.** The ledger heard of lost panes only in the next round. Until then the copy counted as ready, so it was chosen, and each read of it failed.

**Fix.** The read that finds the damage drops the panes from the ledger, and its query starts again. The copy is then not ready, so the other serves. Lanes pull the panes at once.

**Test.** `TestAReadOfADamagedTileGoesToTheOtherCopy`.

**Left.** Nothing reads tiles only to check them. A summary with one copy goes to raw until the panes are pulled.
