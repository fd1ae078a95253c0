# A hung refresh of credentials, or a long listing, stopped a node (1.20)

**Found by** a model reading the S3 SDK's source.

**Cause.** The SDK refreshes keys in one shared call with no deadline, and every request joins that. A listing had six attempts, 126 s in all, even while it brought keys.

**Fix.** A request for keys ends after 10 s. A listing goes on for as long as its attempts bring keys.

**Tests.** `TestAnUnansweredRequestForKeysIsMadeAgain` and `TestALogOpensHoweverLongItsListingTakes`.

**Empty pages.** That first fix left a listing whose pages had no key for over a minute, as in a bucket that keeps versions. No attempt could begin after those pages.
The time limit is now for each page. `TestALogOpensHoweverManyPagesAreEmpty` fails without that, and `TestAnEmptyPageIsProgressUnlessItRepeats` tests the S3 client.
It was not run on a real bucket with versions. Such a bucket is still slow to list, so the manual still forbids it.
