# Metadata listed an old description first (9.12)

**Found by** a model testing the clients, on a store of 16 logs.

**Cause.** Each log kept its own descriptions newest first, and a look-up joined the lists in the order of the logs.

**Fix.** Roll-ups and `raw/metadata` now have the time of each description, and the look-up sorts by it. A description that is still being sent is recorded again each hour.
Otherwise one that a single pod once sent to another log would stay first for good.

**Test.** `TestTheLatestDescriptionOfAnyLogComesFirst`.

**Cost.** Each log saves its metadata a few more times an hour. Descriptions from 0.4.0 have no time until they are next sent.
