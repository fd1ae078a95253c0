**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# One Cortex replica with a slow clock emptied answers

**Found by** the independent check of the clients.

**How it showed.** One replica's clock was 15 minutes behind. An engine that used its address answered with nothing, as a success. An agent that used it took no writes.

**Cause.** Cortex ends each read 10 minutes after its own clock. And it refuses samples from its future with a 400, after which Terrace kept the address.

**Fix.** The shipped file has `max_query_into_future: 0s`. A write goes on to the next address if one says that a sample is too new.

**Tests.** `TestAnAddressWhoseClockMayBeBehindIsLeft`, and "a read does not end at the replica's clock" in `TestCortex`.

**Cost.** A sample that really is too new is sent to three addresses.
