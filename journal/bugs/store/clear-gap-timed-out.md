# `clear-gap --all` timed out on a slow bucket (21.11)

**Found by** a model testing the operator's tools. At 1.5 s for a request to the bucket, it failed halfway through 16 logs.

**Cause.** All gaps shared one limit of a minute.

**Fix.** Each call has its own limit, which grows with the bucket's pace.

**Test.** `TestManyGapsAreClearedHoweverLongThatTakes`.
