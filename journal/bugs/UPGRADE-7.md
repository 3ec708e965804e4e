# UPGRADE-7: upgrading the coordinators during a store outage stops writes

It is open.

**Found by** a model that read the code. It has not been shown on a real cluster.

**How it shows.** While the store is down, the coordinators are restarted one by one from the release before. Writes stop once an upgraded one leads, and go on when the store is back. Nothing is lost.

**Cause.** A coordinator that starts answers nothing until the store, or a member that is sure, says that no restore has taken the store. Members of the release before do not know that question.

**Why it is not fixed.** An old member cannot tell whether it has slept through a restore. To take its silence for a yes would let an evicted group acknowledge writes ([STORE-35](STORE-35.md)).

**Test.** `EvictionTest.oneThatIsUpgradedDuringAStoreOutageAnswersThoughTheOthersDoNotKnowTheQuestion` is expected to fail.
