# UPGRADE-7: upgrading the coordinators during a store outage stopped writes

**Found by** a model that read the code.

**How it showed.** While the store is down, the coordinators are restarted one by one from the release before. Writes stop once an upgraded one leads. Nothing is lost.

**Cause.** A coordinator that starts answers nothing until the store, or a member that is sure, says that no restore has taken the store. Members of the release before do not know that question.

**Fix.** A member that has only started takes an old member's refusal of the question for a yes. Silence is still no answer, and a member that has slept itself still needs the store or a sure member.

**Cost.** An old member cannot tell whether it slept through a restore. But if it did, its group has been acknowledging writes ever since, and is one that [runs on without its store](STORE-35.md). The upgrade leaves that as it was, until the store is back.

**Tests.** `EvictionTest.oneThatIsUpgradedDuringAStoreOutageAnswersThoughTheOthersDoNotKnowTheQuestion` was expected to fail. It now gives the refusal that the old release sends. The case after it has the two exceptions.
