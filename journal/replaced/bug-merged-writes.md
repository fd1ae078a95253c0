**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# Sharing a batch changed a write's outcome

**Found by** the independent checks of the write path, of the clients and of the record of requests.

**How it showed.**

- With 40 senders of 2,000 series at one agent, or one of 30,000, raw answers and stand-ins showed half of a live write: 96 of 476 answers.
- A repeat of an acknowledged sample got a 400 if a rival value was ahead of it in the batch: 213 of 1,321.
- After a restore, the agent's own resend lost to such a rival, which was then refused too. The store ended with no sample, and no warning.

**Cause.** The agent merged up to 200,000 samples, and its client cut the result at 3 MiB, at any series. That size was meant for other stores.
And of two values in one batch the first won, before either had been compared with what was held.

**Fix.** The embedded store gets each batch in one request. A request waits for the next batch if it is a resend, contradicts the batch, or would take it past 3 MiB.

**Tests.** `TestARepeatIsNotRefusedForARivalBeforeIt` and `TestRequestsAreNotMergedPastOneRequestToTheStore` in `internal/role/agent`,
and `TestTheEmbeddedStoreGetsAWriteInOneRequest` in `internal/storage/rawclient`.

**Cost.** Batches are smaller, and requests that contradict each other are committed one by one.
