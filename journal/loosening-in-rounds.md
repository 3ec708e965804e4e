# A query loosens by counts that it takes itself

[Tiers](tiers.md) replace this from feature level 3.

## The problem

Which rows match must follow from a version's live rows and definition. The summary's counts decided it in [seven places](bugs/FIND-2.md), and a summary has dead rows, is a sample, and is frozen.

| way | verdict |
| --- | --- |
| Call for a summary by the count of live rows, and leave dead rows out of it. | This was the plan. It only narrows the fault, since matches would still change whenever a summary is rebuilt. Not built. |
| Let no count decide: always seek typos, and give up words by their number. | One round, but `pine tabel` would find wine tables, a rare word would go as soon as a common one, and every part with under ten rows would seek typos for every word. Not built. |
| Send each combination of words as its own level, and let the entry choose. | Up to 3ⁿ pages of hits from each part. Not built. |
| Count live rows in the search, and ask again. | Built. |

## What was built

The first round looks for rows with all the words, and counts the live rows of each word until it has ten. If all shards together have fewer, the entry sends the sums out again on the route that it still pins. So the rounds read one version, and core knows only that a caller may ask again. `Loosening` has the rules.

The summary still weighs scores, and still saves work, since a listed term is tried once and not in each segment. But listed and unlisted terms now pass the same tests, so a wrong first letter is corrected to any word.

Compounds had leaned on the summary to say what is a word. Neighbours are now always tried joined, and a rare word is cut at every place. `QueryAgainstModelTest` showed three faults in my first form of that. The stem of `lampred` is `lamp`, the stem of `tabletables` is `tablet`, and `light` was marked as a half of `lightning`. So a joined word has only its two numbers, and a half is marked only beside the other.

## Relevance and cost

nDCG@10 by `tidemark bench relevance`, printed to five places, on the sets of [shop search](shop-search.md). The third is every fourth PriceRunner label with one seeded typo, 3,018 in all. CPU is of one thread on a machine at a load of 15 to 80, so only large differences mean anything.

| | Cranfield | PriceRunner | with a typo | CPU ms a query |
| --- | --- | --- | --- | --- |
| 0.4.0 | 0.39753 | 0.77279 | 0.76692 | 5.9, 0.9, 1.5 |
| with the fixes of FIND-1, 3 and 4 | 0.39753 | 0.77279 | 0.76692 | 4.8, 1.0, 2.1 |
| two rounds | 0.39738 | 0.77221 | 0.74018 | 6.3, 1.9, 4.1 |
| two, and a word that no row has counts half | 0.39738 | 0.77187 | 0.76483 | 7.1, 2.2, 3.3 |
| three rounds | 0.39738 | 0.77223 | 0.76669 | 7.2, 3.1, 6.1 |
| **three, with compounds mended** | 0.39729 | 0.77223 | 0.76669 | 9.4, 3.0, 6.2 |

I had guessed that two rounds would do. But then a misspelt common word counts as rare and is given up last, which only the third set showed. The second round now counts again, with the corrections.

A loss of up to 0.0006 is left. Letting a guess add to the score of a row that has the word itself won back 0.0002 on PriceRunner and 0.0007 on Cranfield. I left that out, since a write could then change the score of an exact match. Leaving out halves, or the typos of other forms, gained nothing.

These sets are the worst case for cost, since their long queries seldom have ten rows with every word.
