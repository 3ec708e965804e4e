# UPGRADE-8: members differed in a draft that was open at the upgrade from 0.3.0

**Found by** `EveryCutTest`, once it had logs of formats 1 to 3. All 13 runs of 0.3.0 with drafts failed. Ten runs of 0.2.0, six others of 0.3.0 and 41 of 0.4.0 passed.

**How it showed.** It was not seen on processes. A member that replayed a draft's write had other values of `filled` and `changed` than one that read the same state from its snapshot. From feature level 2 the digests would have differed, so that one member exits, or all stop if no two agree.

**Cause.** Format 2 has neither field. A snapshot was read with defaults, and the replay set them by today's rules.

**Fix.** `Upgrader` leaves such a draft as a snapshot would have it. Releases 0.4.0 and 0.5.0 may have left members apart already, so the digest leaves both fields out of a draft that does not know where it began. No replay depends on them there.

**Cost.** None.

**Tests.** `EveryCutTest` fails for two of its samples without the first part, and `CatalogReplicaTest.membersThatAnEarlierUpgradeLeftApartInADraftOfFormat2StillAgree` without the second.
