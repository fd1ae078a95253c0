# An upgrade carried no queries if the new nodes had run first (9.5)

**Found by** a model testing the operator's tools. The upgrade said "Carrying over 2 queries", and none was installed. One open dashboard was enough.

**Cause.** The upgrade's record did nothing in a catalog with any generation, so that it could be repeated. The automatic plan makes generations too.

**Fix.** The record does nothing only if the default owner has an install. Otherwise it makes all generations void, and all owners' queries are planned together.
Records of 0.4.0 keep their meaning, since later records were built on it. That is one reason for the catalog's format 6.

**Test.** `TestAnUpgradesQueriesJoinACatalogThatIsInUse`.

**Cost.** Other owners' summaries are built again. They lacked the history anyway.
