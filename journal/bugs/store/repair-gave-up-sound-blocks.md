# `repair-block` gave up sound blocks behind a proxy (1.10)

**Found by** a model testing the operator's tools. Behind a proxy that chunks its replies, reads called a block damaged, and the repair then lost all its 240 samples.

**Cause.** A ranged reply whose `Content-Length` was not the length asked for meant a short object. A chunked reply has no such header.

**Fix.** An object is too short only if `Content-Range` states a size that ends before the range. Any other mismatch is a failure of the way, and is retried.

**Test.** `TestOnlyTheObjectsOwnSizeMakesItTooShort`. The fix adds no request.
