# FIND-16: sorted by id, a boosted row scored 0 in some segments

**Found by** a model that compared searches of the same rows in different segments. Rank 3.

**How it showed.** With `boost` and `"sort": [{"field": "id"}]`, a row scored its factor or 0, depending on its segment. The order and the counts were right.

**Cause.** The two paths that take a whole segment's rows in order of id offered them without the boost.

**Fix.** A boosted search takes the one of them that walks each segment, which now scores what it offers.

**Cost.** Such a search reads a page from each shard of each segment, where it had merged them.

**Test.** `EveryKeyTest` had neither sorted by id nor compared scores. It now does both. Its random searches had too many keys to take these paths often, so `eachPairOfValuesAlone` tries every two values by themselves, and fails without the fix. It also fails if a search gains a key that it does not draw.
