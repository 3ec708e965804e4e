# Searches went unanswered beside pinned readers

**Found by** [the drills](../headroom.md#the-last-runs), and by models that tested pinned cursors.

**How it showed.** `bench storefront` left 5,965 of 833,361 searches unanswered. Most failed as `overloaded`, some for too many pinned cursors on a node. Elsewhere a tenth of the pinned readers of full nodes did not finish, on an overloaded machine. No answer was wrong.

**Causes.** Neither has to do with full nodes.

- A reader who stops paging keeps its cursor for a minute, and a collection could have 1,024 on a node. So first pages were refused from 17 a second. The drill's readers stop after three pages.
- The machine lacked CPU. `storefront --scale 0.02` on 32 cores with a load of 180 left 18,309 searches unanswered. Of those, 12,119 were `overloaded`, as when the generator's own connections are all in use, and 6,028 timed out. No refusal that it printed was of a cursor or a pinned version. That is a lack of speed, and each refusal was retryable.

**Fix.** What costs something is the version that cursors read, with its leases. Those keep the bound of 2,048, and cursors get 16,384.

**Tests.** `QueryRouterTest.aMinuteOfAbandonedCursorsKeepsNoReaderOut` got `overloaded`. `FloodTest`'s expected failure had 300 readers and never failed. It is now an ordinary test.

**Not shown.** The drill was not run again at its own size on a quiet machine, so how many of the 5,965 had each cause is not known.

**Cost.** A node may keep about 2 MB more of cursors.
