# The manual disagreed with itself and with the promised interface

**Found by** listing every promise of the project's goals, the promised interface and the manual. That gave 19 contradictions.

Thirteen were the manual's own, or went with a fix of the code, such as 429 for an agent's limit. These six remain differences of wording:

| The goals or the promised interface | Terrace | Why it stands |
|---|---|---|
| `served` and `via` may say `agents`. | It never says so. | No plan serves a request by asking agents. |
| A plan serves once every tier is ready. | The controller asks only engines. | An engine has a pane only when every aggregator, and every agent or its stand-in, has given its part. |
| `sources_behind` counts live hosts that have not sent their data. | It counts those whose series the query may read. | Both releases do. In a large fleet some host is always late, and every panel would carry the notice. |
| An install makes a generation if it needs other summaries. | It does, and also if other queries need the same ones. | A generation's queries carry the error targets, and engines cache them by its number. It costs a rebuild, during which the old one serves. |
| `raw_query` is one address. | With several rings it lists one of each. | No store has them all. The promised interface's commands start none with rings, and release 3e0808c documents the list. |
| A plan that cannot fit is rejected at install. | One whose data comes later can overflow. | [No install can know.](../plans/bug-sizes-are-guessed.md) |

The first two change nothing that a client sees: the promised interface allows those values of `served` and `via`, and demands none. No change was tried for the next three, since programs written against a release may rely on them.
Their tests are marked as expected to fail: `TestALateHostCountsForAQueryThatDoesNotReadIt`, `TestAQueryThatNeedsNoOtherSummaryBuildsNothing` and `TestRawQueryIsOneAddressWithSeveralRings`.
