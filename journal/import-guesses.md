# A guess may only stop an import

## The problem

Many bugs of the importer had one form: the input had two readings, and it took the likelier. Each fix moved the line between them, and the next tester found a file on the other side. [Totals](bugs/IMPORT-14.md) had four such rounds. A ruling on the known losses then ran four more files that exited 0 with a wrong value or without some rows.

## The rule

Where an input has two readings, the import stops, and names the cause and the flag that settles it. A wrong guess then costs one more run. So a check may be as rough as it likes, and needs no second round.

Two things are no guess. One is proof from the file: `12,50` shows the decimal mark, and `23/11/2025` the order. The other is a fixed rule of a format, which the manual states. Without those, no ordinary file would pass.

| place | before | now |
| --- | --- | --- |
| totals | Left out if named by `--total`, or without an id | Never left out. `--total` and the checks for notes beside a total are deleted, which takes `TotalLines` from 408 lines to 289. The checks that stop are frozen. |
| `1.299` without proof | A point, unless the table had semicolons | A point only in a table with commas whose numbers do not disagree, and [not with a currency](bugs/IMPORT-22.md) |
| a year of two digits | 1970 to 2069 | 1970 to 2029. The rest need `--first-year`. |
| `45500` under a name like a date's | A date | `--field` |
| an object's keys | Ids, unless they were known names of columns | `--rows`. The list of names is deleted. |
| a second kind of object with ids | Left out with a remark, if the first had a usual name | `--rows` |
| a JSON object with an id around `products` | One row | `--rows` or `--flatten` |
| a line above the header | Dropped, unless it was full and `--id` was not given | `--header-line`, if it has an id and another cell |
| `tags` | Each cell was cut at its own first kind of separator. | `--split`, if the column shows two kinds |
| a pipe under `--replace` | Whole, if it had 90% of the rows | Only a format that shows a cut, or `--assume-complete` |
| [arrays of objects](bugs/IMPORT-19.md) | Flattened | `--flatten`, if that loses which value is whose, or [leaves old ones](bugs/IMPORT-18.md) |

## Options that were weighed

None of these was built.

| question | option | why not |
| --- | --- | --- |
| years | Ask about every year of two digits. | Magento writes `3/25/26`, so its exports would all need a flag. |
| | A window that moves with the clock | The same file would be read differently next year. The fixed gap is where programs disagree: their hundred years begin from 1930 to 1970. |
| a cut pipe | Stop only if the replacement has fewer rows. | A catalogue that grows can be cut and still have more. |
| | Stop only if a stored id is missing. | It is exact, but needs a look-up of every id, and a nightly job would first fail on the night that a product ends. |
| keyed JSON | Take keys for ids if each object mixes strings and numbers. | A column of sizes has both `38` and `"M"`. |
| like objects in an array | Stop at these too. | The lists keep their order, so nothing is lost, and most JSON catalogues have them. They get a remark about filters. |
| a total | A flag that drops the last line, whatever it is | On the day that the sheet has no total, it drops a product. |

## What remains a fixed rule

These could be wrong for some file, and stay, since stopping would refuse ordinary ones:

- `5/31/25` is in 2025, even as a birth date, and `25/05/12` ends in its year. With points the day comes first. `CST` is America's, as in RFC 822.
- A usual list that shows one kind of separator is cut at it.
- With tabs or bars, a line that has the header's width is a row, even inside what might be a quoted value.
- In a Shopify export, an unknown column that only a product's first line fills is the product's. A product's row pools its variants' values, with a remark, and under `--upsert` an empty column leaves its field alone.
- A gzip stream or a JSON array shows a cut only after the program that made it. `producer | gzip` ends well even if the producer died.

## What it costs

A sheet with a total must be edited. A feed that lists categories with ids beside its offers needs `--rows offer`. A piped `--replace` of CSV or JSON Lines needs a flag or a file.

These are the command's user CPU seconds for `import --dry-run`, in turns with 0.6.0, on a machine that was busy with other work. The files were generated. Nothing changed after a row is checked.

| file | 0.6.0 | now | medians |
| --- | --- | --- | --- |
| 400,000 rows of CSV, with dates and tags | 34.3, 35.3, 35.1 | 35.4, 35.6, 35.8 | +1% |
| 150,000 of JSON Lines, with three variants each | 11.0, 10.8, 10.6 | 11.4, 11.4, 11.2 | +6% |
| 150,000 of XML, with a repeated element | 22.0, 22.0, 21.4 | 24.4, 23.5, 23.5 | +7% |

## Variants of samples

Seven samples were rewritten in 376 ways, and read without a cluster: tables with commas and tabs, a Japanese one, a WooCommerce export, JSON Lines with variants, wrapped JSON and XML. None gave a wrong number or date, or lost a row. Three things were fixed:

- `n/a` beside a single JSON price made the field a keyword, and the error then blamed the price. It now names `n/a`.
- One date of 1965 among a spreadsheet's serial dates made the column numbers, with no question.
- A word in a column called `販売価格` made it a keyword, where a column called `price` stops.

Serial dates under a name that says nothing of dates, such as `born`, stay the numbers that they are written as.
