/**
 * One client's searches of a large catalogue, kind by kind, beside writes.
 *
 * <p>{@code tidemark bench typing} loads 5 million made-up products, and a tenth as many vectors of
 * 384 dimensions, into one node with 16 shards. One client then times each kind of search through
 * HTTP: a search at every keystroke, unfinished and misspelt words, phrases, scopes and boosts,
 * sorted filters, facets of 20,000 brands, and nearest rows. {@code growing} types while the
 * catalogue gains a tenth. A run needs about 8 GB of disk.
 *
 * <p>Lucene runs on one thread, without HTTP or writes. It counts every match too, but finds no
 * other forms of a word, and its answers are not compared. Of a real title, only the words of three
 * or more letters from a to z are kept.
 *
 * <p>The catalogue takes 20 writes a second meanwhile, mostly patches of price and stock. No timed
 * request is sent twice: where a kind has few searches, such as one letter, each repeat starts a
 * row further down. The CPU time is the node's, with its share of the writes and without its
 * compilers.
 *
 * <p>Eight answers of each kind are compared with a scan of the benchmark's own record, at the
 * answer's version. Totals, rows, facets and sorted pages must be exact. For a {@code query}, the
 * total must lie between the rows that have its words and those that its guesses could add, and the
 * order is not checked. Vector searches must have a recall of 0.95, also with {@code --quantize},
 * which keeps the vectors in 8 bits.
 */
package dev.tidemark.bench.typing;
