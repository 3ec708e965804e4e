# The size of a summary

## The problem

The fix of [FIND-21](bugs/FIND-21.md) made the nodes of `prices` [87.9% full where 0.6.0's were 85.2%](cost-of-closing-the-losses.md). We built one of its collections, of 1,600 rows, with both releases. The rows and both text indexes were the same to the byte. The summary had grown from 37 KB to 112 KB, beside 1,985 KB of other objects, which accounts for the whole difference. It listed about twice as many terms, since each field had 4,096 places, and each term had gained five bytes for its counts by field.

Fields cannot share places again: a field that is not searched would then push another's terms out, and shape its scores.

## The options

nDCG@10 is by `tidemark bench relevance`, on the sets of [tiers](tiers.md). Cranfield is a small collection of long texts, so it alone is sensitive.

| places of a small collection's field | an unlisted word counts as | summary, KB | Cranfield | PriceRunner | with a typo |
| --- | --- | --- | --- | --- | --- |
| Lucene, any word, with typos | | | 0.383 | 0.724 | 0.715 |
| 0.6.0: 4,096 for all fields | the rarest | 37 | 0.397 | 0.774 | 0.768 |
| 4,096 | the rarest | 112 | 0.391 | 0.785 | 0.781 |
| 512 | the rarest | 14 | 0.369 | | |
| 512 | the field's usual unlisted word | 14 | 0.385 | 0.785 | 0.781 |
| **1,024** | **the same** | **23** | **0.389** | **0.785** | **0.781** |

Three of PriceRunner's categories, as small shops of about 3,000 rows, stayed within 0.001 of what 4,096 places gave.

Fewer places alone fall below Lucene, because a word that just missed the list is then taken for the rarest of all. So the summary now stores, for each field, the mean count of what it left out, and no word counts as less. The mean is weighted by count, since a word is typed about as often as rows have it. That wins most of the loss back for one number a field.

Three smaller changes came with it:

- Terms that one row has are left out. That changed no figure, as their rarity was already that of an unlisted word.
- A term has one byte for the field with its highest count. Only a term that several fields list has further entries. That saves four of its fifteen bytes.
- A large collection's field lists one term for four rows, and at most 32,768. So two text fields take what all fields took in 0.6.0.

## What it costs

The three sizes of `prices`, of 640, 1,600 and 2,560 rows, are charged 1.4%, 0.9% and 0.6% less than in 0.6.0. Cranfield loses 0.002. Below feature level 3, nodes score as 0.6.0 does and ignore the usual count. So a summary that a new worker builds during an upgrade ranks long texts a little worse until it is finalized.
