# OTLP at agents, and Remote Read on engines

OpenTelemetry senders needed a collector that speaks Remote Write, and Remote Read needed a way to the raw nodes.

## OTLP

Prometheus's handler was read, and not used. It rolls a whole request back for one bad metric, and answers a failed write with 500,
which OTLP senders do not retry. So an agent uses only the translator, and passes its series through the decoder of Remote Write.
That costs one more encoding, and keeps checks, limits and relabelling in one place. Its speed has not been measured.

The libraries needed three guards:

- The translator repeats `target_info` every 2.5 minutes from a resource's oldest point to its newest. One point without a time makes 12 million samples. Such points are refused first.
- It leaves a metric at its first bad point, which would lose the good ones after it. Those are refused first too.
- The decoder has no bound on depth or memory, and two bytes make a whole point. A walk of the message estimates both before it runs.

What the imports cost, in three alternating runs on a busy machine. The agent was idle, and had no store to reach.

| | Before | After |
|---|---|---|
| Private memory after 2 s | 11.2 to 11.4 MiB | 11.1 to 11.4 MiB |
| After 40 s, in one run | 9.8 MiB | 9.8 MiB |
| Initialising all packages | 15 to 19 ms | 16 to 18 ms |
| Of that, the new ones | | 0.3 ms, and 90 KiB allocated |
| Binary | 73.9 MB | 76.4 MB |

The guess was that gRPC would come with them and cost more. Prometheus's configuration package had brought it already.

## Remote Read

Raw nodes stream as they read. On an engine that would hold a turn at the store for as long as a client is slow, and the scheduler
may evict a query and run it again, which a begun answer does not allow. So an engine first reads all series, still compressed and charged
as a raw query's are, and then answers. A limit thus gives a 503 with its cause, and not a broken stream. The price is that a read must fit in memory.

## A wrong guess

The collector's test failed on an overloaded machine, and looked like an empty answer from a raw query. It was neither the load nor the query:
a write with only metadata, which is how Remote Write 1.0 sends it, was acknowledged and never passed to the store.
