# The upgrade test failed on overloaded cores

**Found by** four developers, whose runs shared their cores with other suites.

**How it showed.** Queries were refused, and twice a refresh went back in time. Four clusters on 2 cores showed both again: 6 refreshes of one cluster went back by 10 or 15 s, four of them through upgraded engines.

## Refreshes

| Cause | Fix | Test |
|---|---|---|
| An engine dropped a panel's [floor](../answers/bug-refreshes-go-back.md) when the other holder had failed, and took one that was a second late with a probe for failed. | Only a call that ends with neither a reply nor a time-out counts. While a holder is silent, the query waits for the pane or goes to raw. | `TestARefreshDoesNotGoBackWhileAHolderIsSlow` |
| Floors went by the active generation, so the outgoing one served without its own. This was found by reading. | Both count during a handover. | `TestAnOutgoingGenerationKeepsItsFloors` |
| Engines of 3e0808c have no floors, and the test judged them too. | It judges each engine from its upgrade on. | |

**Cost.** If one holder is paused or cut off while the other lags, a panel is served from raw, or refused, until that one has the pane.

## Refusals

The first release's panes [are not kept](../../replaced/bug-old-panes-outlast-upgrade.md). So from the upgrade of the engines until all is built again, every planned query is raw, and stand-ins read for every agent.
Two such clusters kept 2 cores wholly busy for five minutes, and refused 241 of 4,470 and 2,110 of 5,435 queries, nearly all as overloaded or after their 5 s of patience. No answer was wrong, and no sample was lost.
That is what a node should do with more work than it has cores for, and the test rightly counts it as a failure. Its limits stay, and its first lines now say what it needs.
