# A query at every keystroke of a large catalogue

## The problem

At 5 million rows, one letter took 1.7 s of CPU, and a word with one more letter 1.4 s. There were four causes:

1. A letter starts a tenth of all terms, and each was opened as a list of its own in every index. Terms stood in hash order, so each was also a wait for memory.
2. Every row with any word was scored, though only those with all could match.
3. Forms and typos were sought in each index, among the terms that the summary lacks.
4. To know those terms, the first search after each new summary looked up every term of every index in it. That froze searches for two seconds.

## How it was measured

The figures are mean ms of CPU on one thread, in the engine alone, for 40 searches of each kind and for every keystroke of 12 searches. The rows are made up, with a title and a body drawn unevenly from 150,000 words, in 64 segments. The machine was busy, with 2 to 10 runnable threads for each core, so cache misses were dear and runs differ by up to a half. Ranges are of three alternating runs, and other figures are of one. 0.5.0's run had no warm-up, so its figures under about 30 ms are too high. `tidemark bench typing` times such searches through HTTP.

Every variant gave the very answers of 0.5.0, scores included. So did formats 3 and 6 for 3,000 searches with typos, weights and highlights, of 92,331 real grocery products with lines of program text as a second field, under two pairs of analyzers.

| | keystroke | one letter | a word and a letter | a typo | two words | three |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 225 | 1,665 | 1,417 | 206 | 14.7 | 29.3 |
| the new matching, on indexes of format 3 | 51 | 415 | 267 | 112 | 8.1 | 12.0 |
| with format 6 | 4.9 to 6.8 | 32 to 42 | 2.7 to 3.2 | 17.4 to 18.4 | 1.9 to 2.3 | 3.9 to 4.4 |
| with the shared dictionary too | | | | 6.0 | | |

## What each change gains alone

Each row takes one change out of the third row above, but for the last, which adds one.

| change | search | without | with |
| --- | --- | --- | --- |
| stored rows for starts (`PrefixLists`) | one letter | 246 to 285 | 32 to 42 |
| | a word and a letter | 110 to 131 | 2.7 to 3.2 |
| matching from the rarest word before scoring (`Candidates`) | a word and a letter | 48 to 54 | 2.7 to 3.2 |
| | three words | 15.5 to 15.8 | 3.9 to 4.4 |
| stems in the hash table (`TermSlots`) | three words | 11.9 to 12.2 | 3.9 to 4.4 |
| a stored tree of starts (`TermTrie`) | a typo | 69 to 87 | 17.4 to 18.4 |
| | two words | 3.5 to 4.7 | 1.9 to 2.3 |
| one dictionary for a slice (`SharedTerms`) | a typo | 17.4 to 18.4 | 5.8 to 7.5 |

The last range is of a trial without a bound on memory. The freeze went with the list of terms that the summary lacks: nothing that is kept for an index depends on the summary any more. While a million rows grew by 6%, the slowest search took 33 ms.

## The choices

**Bits for starts, not lists of rows.** A list takes 3 bytes for each row at each depth, which would be most of an index again. A bit for each row of the segment is smaller for every start that is worth storing. Rarer starts are joined during the search, which is cheap once their terms are neighbours. Scores stay the same because only a row's best completion counts, and that depends only on the row's length and its most repeats.

**Both a tree and a dictionary.** The first plan was the tree alone, since it is stored, charged and needs nothing of a view. The guess was 5 to 8 ms for a typo. It took 25, half of that in waiting for the terms under its leaves. Two bytes of each term beside the leaves, and a walk that fetches a depth at a time, brought it to 17. The dictionary is three times as fast as that, but its size depends on how much the segments' words overlap, and a charge is fixed before any node knows that. So it lives in the 128th of the indexes' length that was charged already, and an index that does not fit uses its tree. A catalogue with millions of distinct words will mostly use trees. Taking in an index of 100,000 terms adds about 9 ms to the opening of the view that first has it.

**Format 3 for small indexes.** Below 1,024 rows, and below 16,384 in a seal, an index is written as before, so small writes cost no more to build.

**Idle cores.** A search judges its pace after its first segments, and asks for a helper for each 0.75 ms that is left. Helpers take segments from one counter, so none is waited for until it has begun. Deciding by the kind of search would have split light ones too. A thread that has had to wait for a core asks for no help.

## What it costs

Text indexes are 22% larger on the made-up rows and 18% on the real ones. Rebuilding them from rows took 58 s of CPU where it took 39. An index whose terms are nearly all short, rare and inflected would grow by a third, so it stays in format 3.

Light `text` searches at first cost 1.09 times what they did in 0.5.0, since fetching ahead walked the hash table a second time. Looking at only three slots there, without a branch, made it 0.95. Those are medians of about 200 alternations of both releases in one JVM, on the grocery rows.

In an index of format 3 that the dictionary does not cover, forms and typos are now sought among all terms. That is slower than before where the summary listed them all.

## Through HTTP

One run of `tidemark bench typing --searches 150`, before the shared dictionary, on the same busy machine. The time is close to the CPU time, so the split gained little there. What it gains on idle cores was not measured.

| ms | mean | p95 | max | CPU |
| --- | --- | --- | --- | --- |
| a keystroke | 12.2 | 43 | 94 | 9.7 |
| one letter | 53 | 116 | 157 | 54 |
| a word and a letter | 8.0 | 17 | 30 | 5.1 |
| a typo | 25 | 61 | 85 | 23 |
| two words | 5.1 | 11 | 17 | 3.9 |
| three words | 7.4 | 17 | 28 | 5.6 |
| keystrokes while it grows by a tenth | 24 | 78 | 258 | 18 |

With the dictionary, at 500,000 rows and twelve runnable threads for each core, a typo took 14 ms of CPU. That was not traced. So few indexes probably do not pay for a dictionary.

## A second pass

The machine had 4 to 9 runnable threads for each core, and no quiet one was free. So three of these are shares of a profile, and only the first is a timing.

| change | what it gained alone |
| --- | --- |
| A term beyond its first three slots is fetched ahead too. | On `bench engine`'s rows, `text` still cost 1.07 times what it did in 0.5.0, and the profile showed a wait for the term. It now costs 0.90 to 0.93. Those are medians of 150 turns in one JVM, twice. Looking at eight slots, or fetching the term's second line, gained 1 to 5%. |
| Dead rows are listed once for a version's marks (`DeadRows`). | Two passes over the marks were 13% of the node's samples under "in stock, sorted". It was not timed alone. |
| In the summary, only a completion that could be the commonest is read. | Planning fell from 18% of the samples of three kinds of query to under 4% of a wider mix, so the two do not quite compare. |
| Completions are fetched together, and each term is located once. | The guess was that their scan waits for memory. Fetching alone gained nothing that showed, so it is mostly work for each byte. The second half was not timed. |

While a catalogue grows, its 400 new small segments have format 3, and joining their completions is a third of all searching. The slowest keystroke then took 296 to 433 ms in four runs. Searches without growth took as long on that machine, and a collection paused for 89 ms, so the cause is not settled.

## What is left

Two or three words take about 15 µs in each index, mostly in waits for memory: a slot, a term, the tree, and the first lines of each list. Fewer and larger segments would cut that in proportion. One letter takes about 10 ns for each of 3.6 million matches, all of which are scored. Where only the total and a page are wanted, a bound by length could pass over most. That was not built.
