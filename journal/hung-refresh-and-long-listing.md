# A hung refresh of credentials, or a long listing, stopped a node (1.20)

**Found by** a model reading the S3 SDK's source.

**Cause.** The SDK refreshes keys in one shared call with no deadline, and every request joins that. A listing had six attempts, 126 s in all, even while it brought keys.

**Fix.** A request for keys ends after 10 s. A listing goes on for as long as its attempts bring keys.

**Tests.** `TestAnUnansweredRequestForKeysIsMadeAgain` and `TestALogOpensHoweverLongItsListingTakes`.

**What remains.** A listing that brings only empty pages for over a minute still fails. That takes a bucket with versioning, which the manual forbids.
