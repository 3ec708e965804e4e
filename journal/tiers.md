# A query matches by tiers

## The problem

A query loosened until it had ten rows, counted before the filters. So ten grey rugs of one seller took another's search from 15 hits to 1 ([FIND-13](bugs/FIND-13.md)). We had recorded a proof that no rule could mend this and keep facets' counts, but it assumed the threshold of ten.

Two statements must hold. A match never depends on rows that the filters exclude, and a facet's count is what choosing its value gives. Together they leave one shape: every row has a tier that follows from the row and the query, and a search takes the first tier with a passing row. No count may enter, not even the summary's, and a page cannot be filled up from the next tier. All that is left to choose is the tiers.

## Choosing the tiers

nDCG@10 by `tidemark bench relevance`, on the sets of [shop search](shop-search.md). PriceRunner is every fourth label, 3,309 in all, and the last column is 3,018 of those with one seeded typo. Unless a row says otherwise, what follows the first tier and its typos is any word.

| first tier | Cranfield | PriceRunner | with a typo |
| --- | --- | --- | --- |
| Lucene, any word, with typos | 0.383 | 0.724 | 0.723 |
| 0.6.0 | 0.397 | 0.775 | 0.767 |
| every word | 0.380 | 0.701 | 0.691 |
| every word, then half of them | 0.347 | 0.687 | 0.675 |
| three quarters of a query of 4 or more | 0.239 | 0.672 | 0.655 |
| half of a query of 4 or more | 0.355 | 0.735 | 0.719 |
| any 4 words | 0.392 | 0.703 | 0.690 |
| every word, or the codes | 0.380 | 0.797 | 0.793 |
| model numbers or any 4 words, then half | 0.392 | 0.785 | 0.780 |
| the same, where stop words do not count | 0.366 | 0.785 | 0.780 |
| the same, with 3 words | 0.392 | 0.798 | 0.792 |
| **the same, with 4 words of which one may be a stop word** | 0.391 | 0.785 | 0.779 |

Our first guess was that forgiving a share of the words would win the loss back. It made things worse. A tier that is only a little wider often has one poor row, which then hides the good ones beyond it. Reading the lost rows showed the cause on PriceRunner: they had the model number and lacked a colour, while a row with a typo in the model number stood in their way. So model numbers get no typo in the first tier, and are enough by themselves. Three words scored best, but would count every black leather jacket for `mens black leather hiking boots`.

Both sets shaped these rules, so neither figure is of unseen data.

**Typos.** A first tier without typos would be fastest, but one seller who misspells a word would then hide all who spell it right. With all typos, `cable` would count every table. The first tier has one typo after the first letter, and `shirt` still counts skirts. They rank lower, and come last under a sort: each level's hits get a grade in the first byte of their position, so ranking within a level is as fast as before. The halves of a word are graded as a typo, since `carpet` now always finds a car seat for a pet.

## Hybrid searches

"The 50 nearest" breaks the first statement if they are taken from all rows, and the second if from those that pass. A near row needs a fixed cosine.

| option | verdict |
| --- | --- |
| Every row with a vector matches | It needs no number and no scan, but is [FIND-12](bugs/FIND-12.md) again. |
| A cosine, found through the graph | A graph misses other rows under each filter, so counts would not hold. |
| A cosine, by comparing every passing row | Built. It is `min_similarity`, or 0.5. |

The default is a judgement, and no model was measured. The scan costs what a search with `min_similarity` does, where a hybrid search used to walk a graph. It is [timed below](#winning-the-time-back). An unfiltered walk that floods outwards to the bound would give one set for all filters, and is the next thing to try.

## What it costs

Relevance is above Lucene's on all three sets, and within 0.012 of 0.6.0's either way. The time of a keystroke was meant to stay, and at first did not. These are mean ms of `tidemark bench typing --rows 1500000 --seed 1 --warmup 2 --searches 300`, three runs of each release in turn, on 32 otherwise idle AMD EPYC cores. The cores waited 0.3 to 1.8 s for their host in a run, and every checked answer was right.

| search | 0.6.0 | tiers |
| --- | --- | --- |
| a keystroke | 2.7, 3.1, 3.0 | 4.7, 4.5, 4.6 |
| a typo | 6.5, 8.3, 9.3 | 5.0, 5.5, 4.7 |
| two words | 1.5, 1.9, 2.1 | 4.8, 5.2, 5.9 |
| three words | 2.6, 2.9, 2.8 | 6.6, 6.8, 7.5 |
| a word, with facets | 6.0, 7.1, 7.3 | 10.4, 10.3, 9.3 |
| a word, in stock first | 2.7, 2.9, 2.6 | 4.8, 4.9, 4.9 |

A keystroke's p95 was about 10 ms in both, since single letters have no typos. Each word of four letters or more added about 1.6 ms.

## Winning the time back

We profiled the engine alone with JFR, on 750,000 rows of `bench typing` in eight segments, with new words in every search. The figures are one thread's CPU time in ms, on a machine with four runnable threads for each core, so differences under a fifth mean little. No change altered an answer: a hash of the totals, ids and scores of every timed search stayed the same.

| | two words | three words | a keystroke | one word |
| --- | --- | --- | --- | --- |
| 0.6.0 | 0.95 | 1.4 | 2.1 | 1.6 |
| tiers | 2.7 | 3.7 | 3.0 | 2.6 |
| and counting only when a score needs it | 2.2 | 2.8 | | |
| and a front-coded dictionary | 1.1 | 1.4 | 2.4 | 2.1 |

Three of these rows ran side by side. The third ran earlier, when the tiers alone took 2.8 and 4.1.

The floor is 0.6.0's time and two walks for each word, through the slice's dictionary and through the summary, of about 0.1 ms each. We had guessed that scoring the rows with typos was much of the cost. For two and three words, finding and scoring rows was under a tenth.

**Halves, a quarter of the time.** Each half of each cut stemmed all the summary's terms that start like it, to find a rarity that is used only where a field has both halves. `Variants` now counts on demand.

**Typos, nearly half.** The slice's [one dictionary](searching-while-typing.md) was hardly in use. It must fit into a 128th of its indexes' bytes, and these 150,000 words took 1.86 MB, which needs about two million rows. Below that, each word was sought in each index, which went unnoticed while few searches had typos. Front-coded, the words take 0.72 MB. That has a price where the old one did fit: a walk for the likely typos takes 106 µs in place of 68, and one for two typos 506 in place of 324. The old walk jumped to the next byte that could match, and this one could too.

**A hybrid search is not cured.** With 40,000 vectors of 384 it took 4.0 ms in 0.6.0 and 7.0 with its scan, and in a quieter run 3.6 and 5.9. The scan reads 61 MB at 40 to 75 ns a row, the speed of memory. A row's sketch is a seventh as long, and its rounding has a bound, so we built a ceiling for the cosine from it, which spared reading the far rows. Answers stayed the same, but Lucene's product of two sketches takes over 30 ns. Side by side, the scan was 32% of the search in place of 33%, and at a `min_similarity` of 0.15, where the ceiling rules out nothing, 37% in place of 34%. The commit "Rule far rows out by their sketches" has it, and the next removes it. It may pay with a faster product, or on vectors far larger than the CPU's cache.

### The second pass

A `query` like those of `bench prices` still took twice 0.6.0's time. We had put that down to seeking typos, which the profile showed to be only half of the difference. The other half was the rows with typos: their level scored, ranked and printed a page of its own, which the merge then threw away.

These are µs of one thread's CPU for such a query, in eight collections of 640 to 2,560 rows. The builds take turns in one JVM, each in its own class loader, on a machine with a load of about 40. A line's two figures ran side by side, and lines cannot be compared. Only the smaller summary changed any score, by a hash of every answer.

| change, each on top of those that were kept | before | after | gain |
| --- | --- | --- | --- |
| A [smaller summary](summary-size.md), which is walked for each word | 277 | 255 | 8% |
| A level ranks and prints only the hits that closer levels leave room for | 280 | 252 | 10% |
| Rows without typos are taken first, and if they fill the page the others are only counted | 252 | 237 | 6% |
| The scoring arrays grow with the candidates, in place of 44 KB cleared for each search | 237 | 222 | 6% |
| A typo's rarity is worked out only when a row is scored by it | 194 | 177 | 9% |
| Not kept: reading eight bytes of each term with the word's first letter, without seeking | 255 | 280 | none |
| Not kept: the same for ranges of up to 160 terms, fetched in a tight loop | 197 | 185 | 6% |
| Not kept: prefetching such ranges for the present walk | 197 | 194 | 1% |

The second to fourth lines were timed with the first of those that were not kept, and the fifth with the last. A small index keeps its terms in hash order, so a walk in their own order misses the cache at nearly every term. We guessed that reading them all would overlap those misses, but it took over 40 ns a term. The variant that gained would have put a second way of scanning into three classes, for 3 µs of an average search.

A hybrid search compared every vector twice in a segment without a graph. If the first round finds fewer near rows than it may fuse, it has found them all, and the second now skips such a segment.

Where it stands, by the same method:

| search, µs | 0.6.0 | tiers, with the smaller summary | now |
| --- | --- | --- | --- |
| `tidewell`'s mix, 88,000 rows | 118 | 117, with the larger summary | not timed again |
| `prices`' mix | 44 | 63 | 52 |
| its `query` alone | 129 | 237 | 171 |
| a keystroke, 750,000 rows | 1,883 | 2,097 | 2,038 |
| one word | 1,300 | 1,814 | 1,586 |
| two words | 682 | 827 | 791 |
| three words | 991 | 901 | 817 |
| a keystroke, 400,000 rows | 1,357 | 1,636 | 1,591 |
| hybrid, 40,000 vectors of 384 without a graph, at a `min_similarity` of 0.63 | 7,499 | 14,399 | 9,139 |
| the same at 0.5, where about 100 rows are near | 8,940 | 17,028 | 17,090 |

`tidewell` searches by `text`, which has no tiers. It was timed in the engine, and not on a cluster.

What is left:

- **Small collections** take a third longer than in 0.6.0, which is about the walk for typos: 45 µs in indexes that are too small to pay for a dictionary. One for a collection of `prices` would take about 2% more memory, which is scarcer there.
- **Catalogues in between** have no room for the dictionary either. At 400,000 rows the walks are 40% of a search for two words.
- **A common word** spends over 40% of its time on scoring every match, as it did in 0.6.0. Skipping the rows that cannot reach the page is the way below that release, and was not tried.
- **A hybrid search grows with the passing rows,** in segments with a graph and wherever over 50 rows are near. 500,000 vectors would add 20 to 40 ms of CPU, or more on a busy machine.
- `bench typing` was not run again through HTTP.

## Beside release 0.6.0

An answer is joined from several nodes' parts, and 0.6.0 cannot be asked for these tiers. If new nodes refused its asks, a cell in which one shard has only old copies and another only new ones could answer nothing. So every node keeps the old rule until feature level 3. The entry chooses by its level and names the rule in each ask, and a cursor keeps the rule of its first page. `CountedLooseningTest` holds each part of 600 searches to the bytes that 0.6.0 gave.

We also rolled a real 0.6.0 cluster whose collection lay on three nodes, one node at a time, one back again, and then the rest. At each stage 100 searches with their second pages gave 0.6.0's very answers through every entry. After finalizing, 66 differed, alike through all three.

So the rounds that count rows are out of the live rule, but not yet out of the code. With level 2 go `CountedLoosening`, two rounds, the counts of `Census`, `RankedSearch` and `Candidates`, the second walk for neighbours, and every test of `byTiers`.

## Highlights

`SearchLimitsTest` timed out once, on a busy machine, at its query of 64 words with highlights for 1,000 hits. On one idle node that search took 1.5 s, against 1.0 s in 0.6.0, and 0.2 s without highlights. For each term of each hit, the writer gathered the query's variants again, and asked each twice, for the term and for its stem. It now gathers them once for each analyzer, and asks once. That alone took the search to 0.53 s. These are single runs. The test is unchanged.
