**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# Refusals that time may mend

A sender drops what gets a 400, and an agent takes no write while a batch is in doubt. Two cases fell on the wrong side.

## An agent's clock is wrong

An agent 11 minutes slow answered 400 to every good sample.

| Option | Verdict |
|---|---|
| Answer 503 to samples from the future | One sample that really is a day ahead then blocks its sender for a day. |
| Let the raw store's clock decide | A slow raw store then loses the whole fleet's samples, where one slow agent lost one host's. |
| Refuse only if both clocks do | Chosen. The store's clock is the `Date` of a small request, made only when the agent's own clock would refuse. |

## The raw store is at its series limit

Cortex answers 400, keeps the existing series and drops the new ones. Since a retry could mend that, the batch counted as
in doubt, and was retried until it did. One new series stopped all of a host's writes.

The batch is now decided. What the store does not show afterwards is refused *for now*: the agent keeps the rest, stores its
marker, and answers 429. Finding those series by halving the request, as for other refusals, takes two requests for each
new series, and a host has 1,500. Reading back takes one.

Reading back is not enough to acknowledge. Replicas reach the limit apart, so a read may show a sample that only one of
three has. What is shown is therefore sent again, and only its 2xx counts.

Turning an error into a refusal nearly lost data: the replay of acknowledged writes ignored refusals, which until then were
all for good. A replay still waits for room, because there is no sender left to retry.
