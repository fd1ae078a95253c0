# An upgrade deleted all history past 35 days (1.2)

**Found by** a model testing the operator's tools: about 5,175 of 8,209 samples were left.

**Causes.** 0.1.0 recorded no retention, and for Cortex later releases had only the operator's word. The first raw node then set the default.
And if a raw node had started before the upgrade, its default beat the recorded retention. Its source labels won likewise.

**Fix.** The upgrade only lengthens. It takes the recorded retention, or else the length of the history if that is over the default.
If Cortex has clearly more than was recorded, its true retention is unknown, and by default it deletes nothing. The store then keeps 10 years, and the upgrade says so.
Other source labels are refused before any write. Refusing a long history was not chosen, since that is ordinary use.

**What is left.** A Cortex with under 35 days of history and no recorded retention gets the default. The upgrade says that none was recorded.

**Tests.** `TestTheEarlierSettingsBeatThoseOfANodeThatStartedTooSoon` and `TestAnUnrecordedRetentionKeepsAllTheHistory` fail with the old rules put back.
upgrade-from-cortex-deletes-history.py and upgrade-loses-retention-and-history.py pass, with their controls.

**Cost.** Such a store grows until an admin shortens its retention.
