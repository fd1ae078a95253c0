# Aggregators ignored --replace-store (2.9)

A model testing the operator's tools found it, with aggregators-ignore-replace-store.py: after a store was replaced, no
aggregator registered, and summaries never returned.

A node meets its new store when a controller answers `other_store`. The controllers' client turned that into `unavailable`.
It now keeps the code, and prefers `other_store` to any other replica's failure.

`TestTheCallerLearnsThatItsControllersHaveAnotherStore` tests it. `Follower.Ready` still accepts another store's catalog.
