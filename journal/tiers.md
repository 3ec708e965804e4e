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

The default is a judgement, and no model was measured. The scan costs what a search with `min_similarity` does, where a hybrid search used to walk a graph. That was not timed. An unfiltered walk that floods outwards to the bound would give one set for all filters, and is the next thing to try.

## What it costs

Relevance is above Lucene's on all three sets, and within 0.012 of 0.6.0's either way. The time of a keystroke was meant to stay, and did not. These are mean ms of `tidemark bench typing --rows 1500000 --seed 1 --warmup 2 --searches 300`, three runs of each release in turn, on 32 otherwise idle AMD EPYC cores. The cores waited 0.3 to 1.8 s for their host in a run, and every checked answer was right.

| search | 0.6.0 | tiers |
| --- | --- | --- |
| a keystroke | 2.7, 3.1, 3.0 | 4.7, 4.5, 4.6 |
| a typo | 6.5, 8.3, 9.3 | 5.0, 5.5, 4.7 |
| two words | 1.5, 1.9, 2.1 | 4.8, 5.2, 5.9 |
| three words | 2.6, 2.9, 2.8 | 6.6, 6.8, 7.5 |
| a word, with facets | 6.0, 7.1, 7.3 | 10.4, 10.3, 9.3 |
| a word, in stock first | 2.7, 2.9, 2.6 | 4.8, 4.9, 4.9 |

A keystroke's p95 is about 10 ms in both, since single letters have no typos. Each word of four letters or more adds about 1.6 ms, for which every search now seeks typos and halves. That was not profiled. Three things may win it back: keeping a word's corrections with the slice's dictionary, since the next keystroke asks for them again; not scoring a level whose rows cannot reach the page; and leaving halves to the second tier. The made-up words of `bench prices` have dozens of neighbours each, so its queries should slow by more, which was not timed.

## Beside release 0.6.0

An answer is joined from several nodes' parts, and 0.6.0 cannot be asked for these tiers. If new nodes refused its asks, a cell in which one shard has only old copies and another only new ones could answer nothing. So every node keeps the old rule until feature level 3. The entry chooses by its level and names the rule in each ask, and a cursor keeps the rule of its first page. `CountedLooseningTest` holds each part of 600 searches to the bytes that 0.6.0 gave.

We also rolled a real 0.6.0 cluster whose collection lay on three nodes, one node at a time, one back again, and then the rest. At each stage 100 searches with their second pages gave 0.6.0's very answers through every entry. After finalizing, 66 differed, alike through all three.

So the rounds that count rows are out of the live rule, but not yet out of the code. With level 2 go `CountedLoosening`, two rounds, the counts of `Census`, `RankedSearch` and `Candidates`, the second walk for neighbours, and every test of `byTiers`.
