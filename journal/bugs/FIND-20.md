# FIND-20: placement decides whether a query in too many keyword values is refused

**Open.** **Found by** a model that checked the fix of [FIND-10](FIND-10.md).

**How it shows.** A `query` in 35 MiB of different keyword values gets 400 on one node, and its right answer on four nodes that each hold a shard.

**Cause.** Each node counts the values that it holds. A collection within the documented 32 MiB is answered under every placement. Nothing that 367849ef answered is refused now, since it counted at least the same values against at most the same limit. It refused the larger collection on every copy by giving each a share of the limit, which was FIND-10.

**No fix was built,** beyond the attempt that FIND-10 records.

| weighed | why not |
| --- | --- |
| Give each copy its share again. | It refuses 800 KB of values on a copy with one of 64 shards. |
| Remove the limit. | That was c36e0029: two million names timed out in every search. |
| Sum the copies' counts at the entry. | Shards share values, so the sum would refuse collections within the limit. |
| Count the union at the entry. | Every part of every such query would carry a sketch, in a new message, only to refuse searches that are answered rightly. |

**Test.** `KeywordQueryTest.soItIsWhereEachCopyHasOneShard` is expected to fail. It has the rows of 367849ef's `pastTheLimitEveryCopyRefusesAtOnce`, and requires the same refusal of the merged answer.
