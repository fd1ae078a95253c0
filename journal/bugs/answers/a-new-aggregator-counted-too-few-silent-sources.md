# A new aggregator counted too few silent sources (30.1)

## The problem

The history checker had no lower bound for `sources_silent` (8.4). Applied to the records of one run, the new bound flagged answers in three of nine clusters.
In one, a host had been silent for minutes when its shard moved to a new aggregator. For one round, about 2 s, every engine counted 1 silent source for 2.

An aggregator that takes up a shard looks up in the store how each source ended. A round waits half a second for that, and then reports what is known.
It also reports nothing of a source whose first call for progress is still open. A failed look-up is tried again only after a minute.
Meanwhile the count is too low, and the warning of a lost region can lapse. No value is affected.

The simulation's test of restarts had asked only a minute later, and its store answers at once.

## Options

| Option | Why, or why not |
|---|---|
| The round waits for the look-up | It reads up to a day of each ended source, so a failover would stop `as_of` for the whole fleet. |
| Count each source that is not looked up yet | Pods that ended properly would look like a lost region, and page. |
| The report says that it is still searching, and the engine keeps the silent sources of that shard's last report | Chosen. It needs no call and no stored state. A source that returns meanwhile counts until the search ends. |

`TestARegionStaysSilentWhileANewAggregatorLooksForItsEnd` delays either kind of read by 3 s. Both counted 6 of 12 before the fix.

## A wrong guess

Most flags seem to be of the bound itself, since they followed a backlog. A sender whose old samples came for over 10 s counts as behind for five minutes, as the manual says.
The bound now counts only hosts that have sent nothing for six.

## When the engine is new too

An engine that had just started had no last report, so the count was too low until the search ended. It could fail its round, but a whole cluster's start would then wait for every search.

Its checkpoint now has each shard's silent sources, and stands in for the last report if it is under five minutes old. An older one could show the ruler a region as lost that has long returned.
More sources may have stopped meanwhile, and an emptied engine knows nothing. A model that tested the fix found the same of a running engine, whose last report was minutes old and had the hosts as behind. So until the search ends, answers warn that their counts may be too low. `terrace wait` waits up to 10 s for that.

`TestARegionStaysSilentWhileANewAggregatorLooksForItsEndAndEnginesAreNew` is no longer marked, and `TestAnEngineThatCannotKnowWhoIsSilentSaysSo` has the emptied engine.
That test first delayed the search by 3 s, and failed in most runs on finding no count that was too low: the search had ended before the engine's first round. It now delays it by 50 s.
