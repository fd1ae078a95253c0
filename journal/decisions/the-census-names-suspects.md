# The census names suspects, and the store decides (3.13, 25.3)

## The problem

`sources_behind` and `sources_silent` came from a round's census, which is lossy and ages. Four cases counted too many:

| Case | Cause |
|---|---|
| A label has over 8 values on a late host | The census then lets it match anything. |
| Over 500 hosts are late | A raw answer did not ask the store about so many. |
| A host has just caught up | While its aggregator's call for progress was open, it counted by its headers, and a raw answer asked the store only about hosts that had written since the round. |
| A silent host has just returned | The census counted silent hosts without naming them, so a raw answer could not ask about them. |

Two more faults were in the warning. A cut-off region gave none for five minutes, and looked like a quarter less traffic.
And as the first of its hosts fell silent, the warning called all of them silent, because reports list a stop a minute ahead.

## Options for the labels

1. **A larger digest.** Any size overflows on `route` or `pod`, and every round pays for it.
2. **Fetch each late host's series once.** With 1% of 40,000 hosts late, that is 600,000 series on each engine, and they change every minute. Not built.
3. **Ask the store about every host that a matcher does not surely match.** This would also end the count of a host that has `code="500"` only on another metric.
   But `code=~"5.."` and `mode!="idle"` are in most dashboards, and new hosts are late in every round, so most answers from summaries would wait for the store. Not built.
4. **Ask only where the digest has lost the label.** Chosen. It is one look-up in the store's index.

An answer is kept for as long as the host's time of being overdue is unchanged, which means that it has not written. So a cut-off region costs one look-up
for each selector, and not one in each round. While rounds have stopped, nothing is asked.

## Raw answers

Reports now name silent hosts, and names are the first detail to go when room is short. A raw answer asks the store's table of sources which suspects have written since the round,
and reads samples only of those. The cap of 500 is gone, and the store's time grows by 0.2 ms for each suspect.

**A wrong first try** gave each question its own timeout. With the store frozen they added up, and `TestAQueryNeverWaitsOutASilence` caught a refusal after 3.0008 s. They now share one.

## The warning

An answer warns of a region if it lacks one of its hosts, and over a tenth of the region, and at least 10, are overdue. What "overdue" should cover took three tries on paper:

- **On the query's metrics alone** misses a team whose metric is on five hosts of the lost region.
- **On any metric** warns for ever where every host has one irregular series and some host is late.
- **On the query's metrics, on `up`, or on all that the host sends.** Chosen. `up` covers hosts for which rules go on writing, and the last covers senders with no `up`.

The warning says "fell silent" only of hosts that are silent at the answer's time. Until enough are, hosts that have just fallen silent count with the overdue ones, so it does not lapse.

## Tests

| Test | Before |
|---|---|
| `TestALateHostOfManyJobsIsNotBehindOnOneThatItLacks`, `TestAHostThatIsBackIsNotSilentInARawAnswer` | Marked to fail |
| `TestAHostThatHasCaughtUpIsNotBehindWhileItsAggregatorWaitsToHearSo` | New. It fails if such hosts are not rechecked. |
| `TestHundredsOfHostsThatHaveCaughtUpAreNotBehindInARawAnswer`, `TestAHostThatIsBackWithABacklogIsBehindInARawAnswer`, `TestACutOffRegionIsNamedWithin45Seconds` | New, and they fail on 0.4.1 |
| `TestASourceThatLacksAMatchersValueIsDoubtfulOrUncounted`, `TestSourcesThatHaveReturnedCountAsIfTheyWereNeverSilent` | New. They compare seeded censuses with a scan. |

The history checker no longer lets a raw answer's `sources_silent` be two minutes old. It accepts the new warning only if the record has as many overdue hosts.

## What is left

- If the store does not answer in time, or an engine has no room for names, every suspect counts. A count that is too low would be the worse error.
- An answer from summaries does not ask the store about a host whose aggregator has not yet heard its progress. That happens only while both the agent and the store are slow.
- A host counts if each matcher fits one of its series, though not the same one. Its missing samples may have such a series.
- The cost of the look-ups has not been measured on a fleet.
