/**
 * The default engine. Lucene analyses text and builds and searches vector graphs. Columns and term
 * lists are flat arrays read in place, because a search visits many small segments and can afford
 * almost no set-up in each.
 *
 * <h2>The object format</h2>
 *
 * <p>Users' pipelines write objects from this description, so keep it exact. {@code
 * docs/engines.md} says how rows are numbered. What follows is format 3, except where another is
 * named. Numbers are little-endian, with no padding. Objects are made of these parts:
 *
 * <ul>
 *   <li><em>width</em> of a number: 0 bytes for 0; otherwise 1, 2, 4 or 8, for under 2⁸, 2¹⁶, 2³¹
 *       or more
 *   <li><em>numbers</em>: one byte, the width of the largest; then each number
 *   <li><em>strings</em>: {@code i32} count; {@code i32} common length, or -1 followed by the count
 *       + 1 offsets as <em>numbers</em>; then all their bytes
 *   <li><em>ints</em>: {@code i32} count, then each as {@code i32}
 *   <li><em>var</em>, <em>name</em>: seven bits a byte, the low ones first; a <em>var</em> length
 *       and UTF-8
 * </ul>
 *
 * <h2>Rows</h2>
 *
 * <p>A rows object has these parts, in this order:
 *
 * <ul>
 *   <li>{@code TDMR}, {@code i32}: the format
 *   <li>{@code i32}: CRC-32C of the shard count and each field, written as {@code 16 title:TEXT:0
 *       look:VECTOR:128}, with {@code :INT8} after a quantized one. Fields that the collection
 *       gains later are not in it.
 *   <li>{@code i64}: the highest seal number
 *   <li><em>ints</em>: the first row of each shard, and the row count
 *   <li><em>ints</em>: where each part after the ids starts, counted from the end of this one
 *   <li><em>numbers</em>: each row's seal number. A seal has 0 for all, and its rows take the
 *       number of its change.
 *   <li><em>strings</em>: the ids
 *   <li>two parts for each field, in the collection's order: its column, which is empty for text;
 *       and its texts or vectors, which is empty for a keyword, number or boolean
 *   <li>shapes: The distinct shapes as <em>strings</em>, in the order that they first occur. Then
 *       each row's, counted from 1 or 0 for a delete, in the width of their count. A shape has a
 *       byte for each field of the row, in the saved order: the field's place, plus 128 for an
 *       array.
 *   <li>marks: Empty unless a row has a patch, a revision or a condition. {@code StoredMarks} and
 *       {@code Step} give the layout. If a row has a revision, the seal numbers and the epochs may
 *       both be 4 bytes wide where fewer would do. The rows of a delete by filter share one
 *       condition. An object with a condition, a patch, an expiring revision or a row that a draft
 *       must know was deleted and written again says format 5, and has each condition as it was
 *       written. In formats 3 and 4, which share none and one, its fractions are rounded for a
 *       {@code long}, and a day without a time is midnight. Their patches measure a row as it is
 *       printed, not by its shortest JSON. An object says format 8, and is otherwise as in format
 *       6, if it has a patch that was carried to a draft and leaves its revision even without a
 *       row.
 *   <li>id filter: A Bloom filter of a fifth of the row count, rounded down, plus one {@code i64}s.
 *       {@code IdFilter} gives the bits.
 * </ul>
 *
 * <p>A <b>column</b> starts with a byte: 0 if no row has a value, and then nothing follows; 1 if
 * none has several; or 2, followed by the {@code i32} length of its list. Then it has:
 *
 * <ol>
 *   <li>The distinct values in order, as <em>strings</em>. A keyword is UTF-8. A long is 8
 *       big-endian bytes with the top bit flipped. A double is its bits, with all but the sign
 *       flipped if it is negative, as such a long. A date is its microseconds since 1970 as a long,
 *       a boolean the long 0 or 1, and any vector the long 1.
 *   <li>Each row's lowest <em>ordinal</em>: its value's place counted from 1, or 0 for none. They
 *       have the width of the number of values.
 *   <li>For each ordinal from 0, and for the end, where its rows start in the list. They have the
 *       width of the list's length.
 *   <li>The list: the rows of each ordinal, rising, in the width of the row count.
 *   <li>Only for kind 2, as <em>numbers</em>: where each row's values start, and the end; then
 *       twice the ordinal of each value in the saved order, plus 1 if its row has had it already.
 * </ol>
 *
 * <p><b>Texts</b>, which a date has too, start with a byte. After 0 come the rows' UTF-8 as
 * <em>strings</em>, with a byte 255 after each item of an array. After 1 come the distinct words of
 * that text, split at spaces, as <em>strings</em> by falling count and then as they first occur;
 * and each row's words as <em>strings</em> of <em>var</em> numbers. Words are used from 4,096 rows
 * on, if none is over 16 KiB and they take at most half the bytes, counting 4 bytes more for each
 * distinct word.
 *
 * <p><b>Vectors</b> are <em>numbers</em> that say how many rows before each row, and before the
 * end, have one. Their {@code f32}s follow. In a quantized field, each is instead an {@code f32}
 * step and an {@code i8} for each dimension, whose products are its components. The step is the
 * largest component over 127, rounded to a float whose lowest 8 bits are zero. An object with such
 * a field says format 6.
 *
 * <p><b>Format 2</b> is the simpler to write, and a pipeline may still submit it. It has the same
 * parts up to the ids. Then it has only a column of kind 1 for each field, without its first byte
 * and empty for text, and each row's compact JSON without the id as <em>strings</em>, where a
 * delete is empty. It takes no arrays outside text, no edits and no quantized field.
 *
 * <h2>Indexes</h2>
 *
 * <p>An index starts with {@code TDMI}, the format as {@code i32}, and a label that says what it
 * was built for:
 *
 * <ul>
 *   <li><em>name</em>, <em>var</em>: the field, and its dimensions or 0 for text
 *   <li><em>name</em>, or <em>var</em> <em>var</em>: the analyzer, or {@code m} and {@code
 *       ef_construction}
 *   <li><em>var</em>, {@code i32}, <em>var</em>: the rows object's length, CRC-32C and row count
 *   <li>byte: 1 if the rows span shards, or else 0
 * </ul>
 *
 * <p>A <b>text</b> index goes on with:
 *
 * <ol>
 *   <li>An {@code i32} number of buckets, which is the number of terms or at least 1, and an {@code
 *       i32} offset for each bucket and for the end. A term's bucket is found like an id's shard.
 *   <li>The terms, in order of bucket and then of bytes. Each has an {@code i32} count; a {@code
 *       u16} length; its UTF-8; its rows in order, of 2 bytes each, or 3 in a segment of over 2¹⁶
 *       rows and 4 over 2²⁴; and how many more times than once each row has it, at most 65,535. The
 *       top two bits of the length are the width of those repeats.
 *   <li>Each term's offset, in order of bytes, in the width of the end's offset.
 *   <li>How many words each row has, as <em>numbers</em>.
 * </ol>
 *
 * <p>Workers write a text index of 1,024 rows or more in format 6, or in a seal or a flush one of
 * 16,384 or more. It gives the same answers, and makes a {@code query} many times faster. It is up
 * to a quarter larger: an index that would grow by more stays in format 3. A pipeline may keep to
 * format 3, and a compaction brings such an index up to date. Format 6 goes on with the {@code i32}
 * number of terms and the {@code i32} length of part 2. Parts 2 to 4 follow, with the terms in
 * order of bytes, and their offsets in 2 bytes if that length is at most 2¹⁶, 3 if at most 2²⁴, and
 * otherwise 4. It ends with three guides, whose exact contents are defined by the classes that
 * write them:
 *
 * <ul>
 *   <li>{@code TermSlots}: A hash table of the terms' offsets, by each term and by its English
 *       stem.
 *   <li>{@code TermTrie}: A tree of the terms' starts, which a search for typos walks.
 *   <li>{@code PrefixLists}: The joined rows of each start that many terms have, as far as the
 *       quarter allows.
 * </ul>
 *
 * <p>A <b>vector</b> index goes on with an {@code f32} for each row: one over its vector's length,
 * or 0 if it has none or that is outside 10⁻¹⁵ to 10¹⁵. One byte says whether <em>sketches</em>
 * follow, which a graph of 128 or more dimensions is walked by unless its field is quantized. They
 * start with the mean of the unit vectors, in {@code f32}. A row's sketch is of its unit vector
 * less that mean, each component as <em>lowest</em> + <em>step</em> × a digit of four bits. It has
 * four {@code f32}: lowest, step, step times the sum of the digits, and the difference's dot
 * product with the mean. The digits follow, the first of each pair in the low bits. Then comes the
 * {@code i32} number of levels of its HNSW graph, which may be 0. A graph has the {@code i32} entry
 * row and {@code m}, and for each level from the lowest an {@code i32} count of rows, and three
 * <em>numbers</em>: those rows, where each one's links start and the last end, and the links. The
 * lowest level has every row and lists none. A graph is not used if the rows span shards.
 *
 * <p>In format 2, a text index ends with its terms. Their rows take 4 bytes in a segment of over
 * 2¹⁶, and in place of repeats stands the term's score in {@code u16} thousandths. It gives the
 * same scores. A {@code query} is slower there, since a node counts the words of each row that it
 * meets for the first time, and of a row of thousands of words maybe every time. A vector index is
 * the files of a Lucene 10 index: a <em>var</em> count, and each file's <em>name</em>, <em>var</em>
 * length and bytes. That index has one segment, one document for each row, and a field {@code
 * vector} of unit-length floats compared by dot product.
 *
 * <h2>The summary</h2>
 *
 * <p>A summary, which only workers make, takes about 600 KiB at most for each field that it counts.
 * It is {@code TDMS}; the format as {@code i32}; two <em>strings</em> of JSON, one with the row
 * count and mean lengths and one with the fields' names; the terms in order, as <em>strings</em>;
 * and each one's highest count in any field, as <em>numbers</em>. If it names fields, more
 * <em>numbers</em> follow: each field's usual count of an unlisted word, and the field of each
 * term's highest count. Then come the terms' other counts: how many, as {@code i32}, and the
 * <em>numbers</em> of their terms, fields and counts. Release 0.6.0 names no fields, and reads
 * neither the names nor what follows the highest counts.
 */
package dev.tidemark.engine.flat;
