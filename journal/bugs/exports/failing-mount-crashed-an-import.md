# A failing mount crashed an import (7.9)

**Found by** a model reading the code. Blocks are mapped into memory, so a read error is a SIGBUS, which Go treats as fatal.

**Fix.** Reads of a block turn a fault into an error that names the block.

**Test.** `TestAMappedFileThatCannotBeReadIsAnError` cuts an open index short. It ended with "fatal error: fault" before.
