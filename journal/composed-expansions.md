# Typos, forms, synonyms and sizes that work together

## The problem

Each expansion started from the word as typed. `batteries` and `batery` both found `Car battery`, and `bateries` found nothing. `cuoch` found couches but no sofas. `12 x 12` was three words, so it matched `12 x 16`. Words were folded before they were stemmed, which hid from Snowball the accents that its rules need.

## Expansions

Correcting first and expanding the correction is the obvious order, and it is not enough: no row has `batteries`, so there is nothing to correct to. We go the other way as well. The typed word is put in its other number by its ending alone (`bateries` to `batery`), and that is corrected. It is done only for a word that the summary does not list. Synonyms have a small dictionary of their own, which the same scans read, so `slakcs` reaches a word that is in no row.

That made a query about 9% dearer. A profile showed that a quarter of a PriceRunner query went into building Lucene's deterministic Levenshtein automata, which a scan then hardly uses. We now run the automaton with a bit for each state, and a test holds it to Lucene's.

| CPU µs a query, one thread, 16 shards, busy machine | 0.3.0 | composed | and on bits |
| --- | --- | --- | --- |
| PriceRunner's first 4,000 labels | 1,010 to 1,152 | 1,090 to 1,201 | 683 to 874 |
| The grocer's types: whole, cut short, or with a typo | 446 to 553 | 476 to 577 | 454 to 494 |

## Revisions, not names

Sizes and stems need other terms in the index. A new name would have left everyone who asks for `spanish` with the fault, so an index's settings have a revision beside the name. Asking for a name gives its newest revision, and a stored index keeps its own.

A size is one word, and its sides are parts. The accented stem is indexed beside the folded one and not in its place, or `iluminacion` would stop finding `iluminación`.

| nDCG@10 | Cranfield | PriceRunner |
| --- | --- | --- |
| 0.3.0 | 0.39631 | 0.77274 |
| any `x` between numbers makes a size | 0.398 | 0.7717 |
| an `x` that touches one side only, or is inside a code, makes none | 0.39756 | 0.77264 |
| **and a size is as long as the words that it is written in** | 0.39760 | 0.77279 |

Our first rule was wrong: it read `Ryzen 2700X 3.4GHz` and `TX-49DX600` as sizes. PriceRunner showed that, so its figure is no longer one of unseen data.

After that, 50 of the 13,233 queries still scored lower than in 0.3.0, and 24 higher. Most of the losers had no size in them. A size is one term, and it had also become one word of its row's length, so BM25 lifted a rival such as `i5 7400 4 x 3.0 ghz` above the right title. Joining should change what matches and nothing else, so a size now adds as many words as it is written in, as in 0.3.0. That was the only rule tried. Eight queries now score lower, and eight higher. The two sets cannot tell 0.4.0 from 0.3.0: they show only that nothing was lost.

The last row is of 665a7c79. There, on a very busy machine and in turn with 0.3.0, a Cranfield query took 1,324, 1,559 and 1,346 µs of CPU against 1,923, 1,789 and 1,979, and a PriceRunner query 773, 837 and 513 against 1,299, 955 and 1,312.

One kind of loss is left: `4 x 32gb` is a size, so `Redmi 4X` does not find a title that spells the model `redmi 4 x 32gb`.

## Days, and counting groups

A day in a filter is the whole day. Conditions that 0.3.0 stored have bare days that meant midnight, and they are replayed on every node. So a new condition is spelled out as instants when it is parsed, a stored one is read as it stands, and no format changes.

Groups could have been counted as a hidden facet, but a facet refuses a search with over 250,000 values, and `group_by` had no such limit. Parts send a hash of each value, and past 100,000 the count is left out.

## Why `text` is dearer than in 0.2.0

On 32,000 rows that fit in the caches, `bench engine` gave 18 µs for 0.2.0 and 28 to 32 for 0.3.0, on a busy machine. A page with no words at all rose as much, from 11 to 24. Matching is not the cause: 48% of a search's samples are in fetching its hits, which are now put together from columns and a dictionary of words, where 0.2.0 copied stored JSON. That is the price of [keeping each value once](each-value-once.md), which took this collection from 7,048 to 2,626 KiB. Of those 48 points, 18 are prefetching, which is wasted on a warm collection but is there for many cold ones. We left it.
