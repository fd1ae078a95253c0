# An older copy of one tile was served as fresh

**Found by** the independent check of the tiers.

**How it showed.** One file of an engine's panes went back to an earlier version, as when a running engine's folder is copied file by file. The engine answered 5 for 6 from summaries, with an error of 0, and would have gone on doing so.

**Cause.** The checkpoint vouched for spans of time, and any whole file within them was believed.

**Fix.** The checkpoint lists each file's checksum as it was flushed. A file with another checksum is loaded, and its panes are not fresh until they have been pulled again.

**Not chosen.** A flush number in each tile would also accept newer files, but changes their format.

**Test.** `TestAnOlderTileIsNotFresh` in `internal/role/engine`.

**Cost.** After a crash between a flush and its checkpoint, the tiles of that flush are rebuilt. The checkpoint grows by about 14 bytes a tile. One of an earlier release is believed as before, once.
