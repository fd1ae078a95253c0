# Rule outputs that keep `instance`

**Problem.** A ruler writes to one agent. The node rules of kube-prometheus record by `instance`, and every alert by host writes `ALERTS`. That agent then claimed each of
those sources. With two writers a source has no owner, so one rule moved all summaries of every host from its agent to the raw store.

| Option | Verdict |
|---|---|
| Tell users to rename the label | What the manual said. It breaks every dashboard and rule that reads the output. |
| Make outputs a source of their own | Not built. A join of an output with a scraped series on `instance` is pushed down because both are in one source, and would silently lose its matches. |
| Let a source have an owner for some metrics only | Not built. It changes rosters, epochs and every cache, and old aggregators would read such a roster wrongly. |
| Pass each output to the agent of its source | Chosen. Any series may be written at any agent, twice, so the protocol is untouched, and a failure falls back on the old behaviour. |

An output is known by its name: a colon, `ALERTS` or `ALERTS_FOR_STATE`. Agents hold no rule files, so one without a colon is not found.

The first design relayed to any other holder of a claim. A host whose own Prometheus records rules would then relay to the ruler's agent, and keep
alive the claim that one failed call had left there. So only an agent that lately took other samples of the source accepts, and it never relays.

**Cost, not measured.** Each batch of the ruler becomes one small write, with a marker, at each agent that it names. One rule by host every 30 s on 40,000 hosts is
1,333 writes a second, half as many again as scrapes every 15 s make. Holding outputs back for the host's next write would remove that, but delay the ruler's acknowledgement by a scrape.
