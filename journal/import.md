# Importing files

## The problem

An import must be parallel to be fast, keep "the last line for an id wins", and say exactly what was saved when it stops. Files come from spreadsheets, so the same table has many spellings, and some are ambiguous.

## Order under parallel batches

- **Lanes by a hash of the id**, each with one batch in flight. Order holds, but after a failure the saved rows are scattered through the file, and nothing short can describe them.
- **Batches of neighbouring lines, where one waits for any earlier batch in flight that shares an id.** Chosen. What is saved is a few ranges of lines. A file that repeats ids everywhere goes one batch at a time, which is the price.

Only the second was built: the first cannot meet the requirement at any speed.

## Checking before saving

A file is read up to three times: to infer fields, to check, and, if it is large, to send. Inference from a sample fails late, as when the first fraction or leading zero is on line 20,002, and fields cannot be changed afterwards. With a whole pass first, a bad file leaves neither rows nor a wrongly typed collection. A stream cannot be read twice, so it is sampled.

## The CSV library

FastCSV was the first choice, for speed. Its builder in 4.1 and 4.2 has no setting that refuses a quote which is never closed, and such a quote in the last column can swallow the rest of a file as one value. Commons CSV reports it, so it was taken; neither was timed. It still buffers until the end of the file, hence the bound on a row's length.

The header is found as the first line that names the id column under some separator. That one rule replaced three guesses: the separator, Excel's `sep=` line, and title rows.

## What variants of a sample found

A five-row catalogue was rewritten in 79 ways as CSV and 55 as JSON Lines, and imported into a cluster. The faults of ours were:

| variant | what happened | now |
| --- | --- | --- |
| prices as `$1299.5` | the column silently became a keyword | an error that names the line |
| a total row with the id `Total` | saved as a product | still saved, since it may be one, with a warning |
| `2 100,125` | called ambiguous, as the pattern let one number group by both space and comma | read as 2100.125 |

`1,500` stays an error without `--decimal`. Guessing from the rest of the column would be right nearly always, and wrong by a factor of a thousand otherwise.

An import into nodes that were too small waited in silence for its whole timeout, since a refusal for lack of room is retryable. It now prints why the collection is blocked.

## Losing nothing in silence

A second trial, with files from other systems' bug reports, found that "refuse what is ambiguous" had holes. Each of these exited 0: prices in JSON's quotes became keywords and sorted as text; the model codes `1.10` and `1.1` became one number; a Shopify export kept only each product's last image line; and in a feed with tabs, `"Big stool` swallowed every row down to `Monitor 27"`.

The rule is now: **where two readings fit, take the one that loses nothing, and say so.** Refusing was the other candidate. It would have broken imports that worked, such as postal codes in quotes, for the sake of a question whose safe answer is known.

| question | options | chosen |
| --- | --- | --- |
| Number or code? | Any trailing zero makes a code: `0.250` beside `1.5` is an ordinary weight, so that turns real numbers into keywords. A real collision, or a bare exponent. | A collision among the first 1,000 distinct fractions, unless the column's name says that it is an amount. |
| Quotes in a file with tabs | Decide for the whole file from its first 64 KB: the stray quote can come later. Decide for each line. | A line with as many cells as the header is a row. The first version looked ahead only when the *last* cell opened a quote, and a test with a tab and a line break inside a middle cell broke it. |
| The same in a file with commas | Refuse: `1,"hello` followed by `a, b"` is good CSV that looks the same. | Read it as CSV, and name the lines. |
| Lines that repeat an id | Merge any neighbours that leave cells empty: that changes "the last line wins" for files that rely on it. | Merge only under a Shopify header. Elsewhere count the repeats, with 8 bytes of hash a row for up to 16 million rows. |
| Array or vector? | By length alone, `[38, 39, 40]` was a vector. | By the name, or equal lengths with signs or fractions as embeddings have. A first version took Shopify's variant prices for a vector, since it had not looked at numbers that came from cells. |
| When to save a pipe's rows | After a fixed time since the first row: a fast producer on a busy machine would then have its types inferred from a few rows, differently each time. | After the reader has been *blocked on the pipe* for half a second in all. |

Field names may now be in any script. Transliterating `商品名` was the alternative, and would have made names that no user could guess.

## Variants and fresh files, for 0.4.0

Eight samples were rewritten in 457 ways: a plain table, exports of Shopify, WooCommerce and Magento, the grocer's file, two JSON files and a feed. They went through the importer's reader, without a cluster. A model also wrote 27 new files.

| found | now |
| --- | --- |
| A line of totals was saved as a product, with a warning. | It is left out if it has only numbers, and lacks words where the row before has some. Otherwise it may be a product, and the warning stays. |
| `0.35 kg` under `Weight (kg)` made a keyword. | A unit that the header names is removed. Any other stays, since tomorrow's file may be in grams. |
| `49,- €`, `Rs. 1299` and `1,29,999.00` made prices keywords in silence. | They are numbers, and a price that is still a keyword gets a warning. |
| Names such as `shoeSize`, `Size (EU)` and `Product Tags` meant nothing. Two rows made `availability` a text. | They are known. Another plural name with commas gets a remark. |
| `&amp;` stayed in keywords, and escaped HTML in descriptions. | Both are read. |
| A header with a line break, and `0000-00-00`, were refused. | Both are read. |

At 665a7c79, with a ninth sample that is keyed by ids, 366 of 512 variants gave an identical result. We read the rest of the tables', the feed's and the keyed file's: each is an equal value spelled otherwise, a changed value kept as typed, or a refusal. A Shopify handle that is spelled otherwise on one line is another product.

Still refused, by line and cause: `n/a`, `NaN` or words among prices, a row of units, and JSON that is not valid. An id of `11.0` stays as it is, with a warning.

## Objects keyed by ids

`{"A-1": {…}, "A-2": {…}}` is rows if it holds only objects, and most of them share a plain field. That shape has look-alikes, and each has a test:

| file | what happens |
| --- | --- |
| The rows have ids of their own, as under Firebase's generated keys. | Those are used, and the keys are left out. |
| The keys count from `0`, as pandas writes them. | They are positions, which would name other rows tomorrow, so the import asks for `--id`. |
| The values are a table's columns. | They share no field with a name and a type, so it asks for `--id`. Columns that are all strings and are keyed by ids cannot be told from rows. The import says how it read the file. |
| There are two such objects, or its rows hold arrays that have ids. | It asks for `--rows`, unless one is called `products` or the like. |

## The CPU of an import

Each file was imported twice into a new cluster of two nodes, on a virtual machine of 8 cores. 0.3.0 and 665a7c79 took turns, three times each. The figures are CPU seconds of the command and the cluster together, with the 8 s after the import. The command was tuned on the first file. The others were made from PriceRunner, Cranfield and the grocer's purchases, and only the third was profiled.

| | first import: 0.3.0 | 0.4.0 | medians | second: 0.3.0 | 0.4.0 | medians |
| --- | --- | --- | --- | --- | --- | --- |
| 461,655 groceries, CSV | 54.4, 43.7, 43.9 | 52.8, 48.6, 48.7 | **+11%** | 34.1, 31.5, 30.6 | 27.7, 29.2, 27.1 | -12% |
| 282,488 offers, CSV | 50.4, 58.6, 54.8 | 44.6, 65.3, 58.7 | **+7%** | 31.8, 36.8, 34.2 | 28.6, 31.9, 31.6 | -8% |
| 42,000 abstracts, JSON Lines | 39.2, 35.3, 34.4 | 39.2, 48.7, 42.8 | **+21%** | 20.4, 25.0, 23.4 | 25.2, 26.0, 21.7 | **+8%** |
| 75,000 purchases, CSV | 23.7, 19.4, 19.7 | 25.7, 19.9, 22.1 | **+12%** | 16.0, 13.8, 13.1 | 14.4, 11.3, 13.4 | -3% |

**A new cluster's first import is dearer than in 0.3.0.** The command takes about 40% less. The cluster takes 25 to 54% more for the first import, and 16 to 66% more for the second. `bench large` does not use the command, and loaded 29,394, 32,051 and 33,094 rows a CPU-second at 6f382e34, against 36,453, 37,754 and 36,393.

### The command

Judging a repeated text once, finding the id without a stream, and less inlining took it from about 24 s for the groceries to 17. Three more changes, which were not timed apart, took it to 10:

- The check keeps its lines if they fit in an eighth of the heap, so such a file is not read a third time. That pass was a sixth of the samples. A temporary file would suit any size, but can fill a disk that nobody chose.
- It takes back the JVM's own compile thresholds. Compiling was over a fifth of the samples.
- No row passes through a stream or a pattern to learn that it is an ordinary one.

The serial collector saved another 4%. It was left out, as it fills the whole heap with a long file's garbage.

### The cluster

For the abstracts' first import, one run took the coordinators 4.7 s more than in 0.3.0, the nodes 2.6 and the worker 2.8. The [earlier second compiler](collectors.md) is most of the coordinators' share, and ZGC's threads are 0.8 s of it. The worker's own profile is flat, and its thresholds made no clear difference. We did not separate ZGC's barriers from its other work.

| tried | saved, of about 45 s | why it was not kept |
| --- | --- | --- |
| 0.3.0's thresholds on coordinators | 2.5 s | With the next, it brought that import level with 0.3.0's. But from 45 to 90 s into a quarter of box size at twice its load, freshness p50 was 17.4 and 15.0 ms, against 13.4 and 12.2. |
| Higher thresholds for the JDK's class loading and lambda linking | 1 to 2 s, which is within the noise | It does not close the gap, and its effect on freshness was not timed alone. |
